<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hearthcast</groupId>
    <artifactId>hearthcast-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>hearthcast-core</artifactId>
  <description>The catalogue, and scheduler, viewer, box, origin and ledger logic, without I/O.</description>

  <dependencies>
    <dependency>
      <groupId>hearthcast</groupId>
      <artifactId>hearthcast-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
      <version>1.81</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
