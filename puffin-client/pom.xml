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
</project>
