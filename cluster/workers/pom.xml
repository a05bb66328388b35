<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coref</groupId>
    <artifactId>coref</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>coref-workers</artifactId>
  <description>The resident workers, which run the stages on a cluster.</description>

  <dependencies>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-distributor</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-store</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
