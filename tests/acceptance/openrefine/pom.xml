<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>coref</groupId>
  <artifactId>openrefine-for-tests</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <description>The reconciliation client that test_openrefine.py runs. tests/acceptance/install fetches it.</description>

  <dependencies>
    <dependency>
      <groupId>org.openrefine</groupId>
      <artifactId>main</artifactId>
      <version>3.9.5</version>
    </dependency>
  </dependencies>
</project>
