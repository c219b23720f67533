<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tidewater</groupId>
    <artifactId>tidewater</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidewater-simulator</artifactId>
  <description>Simulated ports and faults under the real replica and ledger</description>

  <dependencies>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-replica</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-harness</artifactId>
    </dependency>
  </dependencies>
</project>
