<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tidewater</groupId>
    <artifactId>tidewater</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidewater-rigs</artifactId>
  <description>The commands that only test or measure, in a jar that no node runs</description>

  <properties>
    <!-- These tests mostly wait for real processes, so a large machine runs several at once. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-harness</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tidewater</groupId>
      <artifactId>tidewater-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Only what the node's jar lacks. The rest comes from that jar, which lies beside this one. -->
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/tidewater-rigs.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet>
                <includes>
                  <include>org.tidewater:tidewater-harness</include>
                  <include>org.tidewater:tidewater-simulator</include>
                  <include>org.hdrhistogram:HdrHistogram</include>
                </includes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>META-INF/**/*.MF</exclude>
                    <exclude>META-INF/maven/**</exclude>
                  </excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <mainClass>org.tidewater.cli.Tidewater</mainClass>
                  <manifestEntries>
                    <Class-Path>tidewater.jar</Class-Path>
                  </manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- A quick build makes no jar of tests. -->
      <id>with-tests</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>org.tidewater</groupId>
          <artifactId>tidewater-cli</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
    <profile>
      <!-- The tests named *IT need the finished jars. They are left out when -Dtest picks others. -->
      <id>finished-jar</id>
      <activation>
        <property>
          <name>!test</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-failsafe-plugin</artifactId>
            <version>3.6.1</version>
            <executions>
              <execution>
                <goals>
                  <goal>integration-test</goal>
                  <goal>verify</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
