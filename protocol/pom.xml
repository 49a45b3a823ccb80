<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hearthcast</groupId>
    <artifactId>hearthcast-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>hearthcast-protocol</artifactId>
  <description>Ids, keys and wire formats.</description>

  <properties>
    <wire.sources>${project.build.directory}/generated-sources/sbe</wire.sources>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
      <version>2.6.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.5.0</version>
        <executions>
          <execution>
            <id>wire-codecs</id>
            <phase>generate-sources</phase>
            <goals><goal>java</goal></goals>
            <configuration>
              <mainClass>uk.co.real_logic.sbe.SbeTool</mainClass>
              <includeProjectDependencies>false</includeProjectDependencies>
              <includePluginDependencies>true</includePluginDependencies>
              <systemProperties>
                <systemProperty><key>sbe.output.dir</key><value>${wire.sources}</value></systemProperty>
                <systemProperty><key>sbe.validation.stop.on.error</key><value>true</value></systemProperty>
                <systemProperty><key>sbe.java.generate.interfaces</key><value>true</value></systemProperty>
              </systemProperties>
              <arguments><argument>${project.basedir}/src/main/sbe/wire.xml</argument></arguments>
              <sourceRoot>${wire.sources}</sourceRoot>
            </configuration>
          </execution>
        </executions>
        <dependencies>
          <dependency>
            <groupId>uk.co.real-logic</groupId>
            <artifactId>sbe-tool</artifactId>
            <version>1.38.1</version>
          </dependency>
        </dependencies>
      </plugin>
    </plugins>
  </build>
</project>
