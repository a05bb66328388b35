<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coref</groupId>
    <artifactId>coref</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>coref-spark</artifactId>
  <description>The stages as ordinary Spark jobs, for Spark 3.5 and 4.</description>

  <dependencies>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-inference</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-core_2.13</artifactId>
      <version>4.3.0</version>
    </dependency>
  </dependencies>
</project>
