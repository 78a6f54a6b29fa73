<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.puffinwal</groupId>
    <artifactId>puffin-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>puffin-codegen</artifactId>
  <description>Generates the control messages' codec and schema file at compile time.</description>

  <properties>
    <maven.deploy.skip>true</maven.deploy.skip>
  </properties>
</project>
