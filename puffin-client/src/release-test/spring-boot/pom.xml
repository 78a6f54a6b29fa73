<?xml version="1.0" encoding="UTF-8"?>
<!-- An application whose BOM selects Netty 4.1. bin/test-release builds and runs it. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.springframework.boot</groupId>
    <artifactId>spring-boot-starter-parent</artifactId>
    <version>3.5.6</version>
    <relativePath/>
  </parent>
  <groupId>com.example</groupId>
  <artifactId>application</artifactId>
  <version>1</version>

  <repositories>
    <repository>
      <id>puffin</id>
      <url>${puffin.repository}</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-client</artifactId>
      <version>${puffin.version}</version>
    </dependency>
    <dependency>
      <groupId>org.springframework.boot</groupId>
      <artifactId>spring-boot-starter-webflux</artifactId>
    </dependency>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-micrometer</artifactId>
      <version>${puffin.version}</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-testkit</artifactId>
      <version>${puffin.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.springframework.boot</groupId>
        <artifactId>spring-boot-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
