<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coref</groupId>
    <artifactId>coref</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>coref-node</artifactId>
  <description>The processes of a cluster's node, and their supervisor.</description>

  <dependencies>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-workers</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.logging.log4j</groupId>
      <artifactId>log4j-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.logging.log4j</groupId>
      <artifactId>log4j-slf4j2-impl</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-store</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- One cluster at a time: another could take the ports of a node that a test has killed. -->
          <forkCount>1</forkCount>
          <systemPropertyVariables>
            <!-- As in a node's processes: see NodeTls. -->
            <io.netty.handler.ssl.defaultEndpointVerificationAlgorithm>NONE</io.netty.handler.ssl.defaultEndpointVerificationAlgorithm>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
