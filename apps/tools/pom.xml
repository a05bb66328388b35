<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coref</groupId>
    <artifactId>coref</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>coref-tools</artifactId>
  <description>The corpus generator, the evaluation and the benchmarks.</description>

  <dependencies>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-node</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
