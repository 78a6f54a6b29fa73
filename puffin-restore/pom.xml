<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.puffinwal</groupId>
    <artifactId>puffin-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>puffin-restore</artifactId>
  <description>Restores logs and consumers into a cluster, from a source of any format.</description>

  <dependencies>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.puffinwal</groupId>
      <artifactId>puffin-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
