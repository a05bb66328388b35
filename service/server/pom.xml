<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coref</groupId>
    <artifactId>coref</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>coref-server</artifactId>
  <description>The HTTP API and the analysts' pages.</description>

  <dependencies>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-distributor</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-rpc</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-core</artifactId>
      <version>1.4.3</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.4.3</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
        <excludes>
          <exclude>openapi.json</exclude>
        </excludes>
      </resource>
      <!-- It gets the release's number. -->
      <resource>
        <directory>src/main/resources</directory>
        <includes>
          <include>openapi.json</include>
        </includes>
        <filtering>true</filtering>
      </resource>
    </resources>
  </build>
</project>
