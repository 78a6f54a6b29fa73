<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.puffinwal</groupId>
    <artifactId>puffin-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>puffin-testkit</artifactId>
  <description>An in-process cluster with fault injection, for an application's tests.</description>

  <properties>
    <shade.prefix>io.puffinwal.testkit.shaded</shade.prefix>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-server</artifactId>
      <!-- The nodes use no ZooKeeper, configuration file, HTTP server or TLS. -->
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <profiles>
    <!-- The published jar shares only the public API with the client's. -->
    <profile>
      <id>release</id>
      <build>
        <directory>${project.basedir}/target/release</directory>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>license-maven-plugin</artifactId>
          </plugin>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <configuration>
              <artifactSet>
                <excludes combine.children="append">
                  <exclude>io.puffinwal:puffin-client</exclude>
                  <!-- Without native libraries, the nodes use NIO on every platform. -->
                  <exclude>io.netty:netty-transport-native-epoll</exclude>
                  <exclude>io.netty:netty-tcnative-*</exclude>
                </excludes>
              </artifactSet>
              <relocations combine.children="append">
                <relocation>
                  <pattern>io.puffinwal.server</pattern>
                  <shadedPattern>${shade.prefix}.server</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>io.puffinwal.storage</pattern>
                  <shadedPattern>${shade.prefix}.storage</shadedPattern>
                </relocation>
              </relocations>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
