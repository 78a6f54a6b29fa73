<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.puffinwal</groupId>
    <artifactId>puffin-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>puffin-client</artifactId>
  <description>The Java client: public API, log layer, quorum log writer and reader.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- The published jar contains and relocates every dependency except SLF4J and JSpecify. -->
    <profile>
      <id>release</id>
      <build>
        <!-- The other modules need the unshaded jar, so this one must not replace it. -->
        <directory>${project.basedir}/target/release</directory>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <version>3.6.2</version>
            <configuration>
              <dependencyReducedPomLocation>${project.build.directory}/pom.xml</dependencyReducedPomLocation>
              <minimizeJar>true</minimizeJar>
              <artifactSet>
                <excludes>
                  <exclude>org.slf4j:*</exclude>
                  <exclude>org.jspecify:*</exclude>
                </excludes>
              </artifactSet>
              <filters>
                <!-- Netty loads classes by reflection and from native code, so it is not minimized. -->
                <filter>
                  <artifact>io.netty:*</artifact>
                  <includes>
                    <include>**</include>
                  </includes>
                </filter>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>**/module-info.class</exclude>
                    <exclude>META-INF/INDEX.LIST</exclude>
                    <exclude>META-INF/io.netty.versions.properties</exclude>
                    <exclude>META-INF/native-image/**</exclude>
                    <exclude>META-INF/services/reactor.*</exclude>
                  </excludes>
                </filter>
              </filters>
              <relocations>
                <!-- This also renames Netty's system properties. -->
                <relocation>
                  <pattern>io.netty</pattern>
                  <shadedPattern>io.puffinwal.shaded.io.netty</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>org.jctools</pattern>
                  <shadedPattern>io.puffinwal.shaded.org.jctools</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>it.unimi</pattern>
                  <shadedPattern>io.puffinwal.shaded.it.unimi</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>io.puffinwal.protocol</pattern>
                  <shadedPattern>io.puffinwal.shaded.protocol</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>io.puffinwal.runtime</pattern>
                  <shadedPattern>io.puffinwal.shaded.runtime</shadedPattern>
                </relocation>
                <!-- Netty derives the names of its native libraries from its package prefix. -->
                <relocation>
                  <pattern>META-INF/native/(lib)?netty</pattern>
                  <shadedPattern>META-INF/native/$1io_puffinwal_shaded_netty</shadedPattern>
                  <rawString>true</rawString>
                </relocation>
              </relocations>
            </configuration>
            <executions>
              <execution>
                <goals>
                  <goal>shade</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>org.moditect</groupId>
            <artifactId>moditect-maven-plugin</artifactId>
            <version>1.3.0.Final</version>
            <configuration>
              <overwriteExistingFiles>true</overwriteExistingFiles>
              <module>
                <moduleInfoSource>
                  module io.puffinwal.client {
                    exports io.puffinwal.client;
                    requires java.logging;
                    requires java.management;
                    requires java.naming;
                    requires jdk.jfr;
                    requires jdk.unsupported;
                    requires org.slf4j;
                    requires static org.jspecify;
                  }
                </moduleInfoSource>
              </module>
            </configuration>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>add-module-info</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
