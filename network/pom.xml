<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tidewater</groupId>
    <artifactId>tidewater</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidewater-network</artifactId>
  <description>A whole network from outside: its shape, a client of each ledger, and its opening holdings</description>

  <dependencies>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-files</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-validator</groupId>
      <artifactId>commons-validator</artifactId>
    </dependency>
  </dependencies>
</project>
