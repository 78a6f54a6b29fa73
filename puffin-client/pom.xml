<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.puffinwal</groupId>
    <artifactId>puffin-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>puffin-client</artifactId>
  <description>The Java client: public API, log layer, quorum log writer and reader.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <shade.prefix>io.puffinwal.shaded</shade.prefix>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.soabase.record-builder</groupId>
      <artifactId>record-builder-core</artifactId>
    </dependency>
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

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <annotationProcessorPaths combine.children="append">
            <path>
              <groupId>io.soabase.record-builder</groupId>
              <artifactId>record-builder-processor</artifactId>
              <version>${record-builder.version}</version>
            </path>
          </annotationProcessorPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The published jar contains and relocates every dependency except SLF4J and JSpecify. -->
    <profile>
      <id>release</id>
      <build>
        <!-- The other modules need the unshaded jar, so this one must not replace it. -->
        <directory>${project.basedir}/target/release</directory>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>license-maven-plugin</artifactId>
          </plugin>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <configuration>
              <relocations combine.children="append">
                <!-- Netty derives the names of its native libraries from its package prefix. -->
                <relocation>
                  <pattern>META-INF/native/(lib)?netty</pattern>
                  <shadedPattern>META-INF/native/$1io_puffinwal_shaded_netty</shadedPattern>
                  <rawString>true</rawString>
                </relocation>
              </relocations>
            </configuration>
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
