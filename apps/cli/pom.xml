<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coref</groupId>
    <artifactId>coref</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>coref-cli</artifactId>
  <description>The commands.</description>

  <dependencies>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-feeds</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coref</groupId>
      <artifactId>coref-batch</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Encodings that a cut-down Java lacks, such as windows-1256 in that of the Python package. -->
    <dependency>
      <groupId>com.ibm.icu</groupId>
      <artifactId>icu4j-charset</artifactId>
      <version>${icu.version}</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.4.1</version>
      <scope>test</scope>
    </dependency>
    <!-- Parquet needs it. The commands find it among Spark's libraries. -->
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-runtime</artifactId>
      <version>3.5.0</version>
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
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <overWriteReleases>false</overWriteReleases>
              <outputDirectory>${project.build.directory}/jars</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/jars</outputDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
