package org.tidewater.cli.operate;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.cli.local.PortLease;
import org.tidewater.server.config.Address;

/** A real S3-compatible store on loopback, with the runbook's bucket and keys. */
final class SeaweedFs implements AutoCloseable {
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "tidewater", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "ACCESS", "secretKey": "SECRET"}]}]}
      """;

  private final PortLease ports = new PortLease();
  private final ProcessBuilder command;
  private final Address address;
  private Process process;

  /**
   * Skips the test if there is no SeaweedFS, unless {@code -Dseaweedfs.required} makes that fail.
   */
  SeaweedFs(Path folder) throws IOException {
    Files.writeString(Files.createDirectories(folder).resolve("s3.json"), IDENTITIES);
    ports.take(8);
    address = ports.next();
    String words =
        ("weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false"
                + " -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=32"
                + " -volume.minFreeSpace=0 -s3 -s3.config=s3.json -s3.port.iceberg=0"
                + " -filer.localSocket=filer.sock -s3.localSocket=s3.sock -s3.port=")
            + address.port();
    List<String> all = new ArrayList<>(List.of(words.split(" ", -1)));
    for (String port :
        List.of(
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc")) {
      all.add("-" + port + "=" + ports.next().port());
    }
    command =
        new ProcessBuilder(all)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("weed.log").toFile()));
    try {
      start();
    } catch (IOException absent) {
      ports.close();
      if (Boolean.getBoolean("seaweedfs.required")) {
        throw absent;
      }
      System.err.println("Skipped: the object store's test needs SeaweedFS's weed on PATH");
      abort();
    }
  }

  String endpoint() {
    return "http://" + address;
  }

  void start() throws IOException {
    process = command.start();
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() throws IOException {
    kill();
    ports.close();
  }
}
