package org.tidewater.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** The key by which {@code bench} and its drivers know each other. No node trusts it. */
public record DriversKey(NetworkFolder network) {
  /** Its authority signs nothing else, because that key is not kept. */
  public void draw() throws IOException {
    Authority authority = new Authority("drivers");
    Files.createDirectories(folder());
    Files.writeString(authority(), authority.identity().certificatePem());
    authority.issue(List.of("driver")).write(certificate(), key());
  }

  public Identity identity() throws IOException {
    return Identity.read(certificate(), key());
  }

  public Path authority() {
    return folder().resolve("authority.crt");
  }

  private Path certificate() {
    return folder().resolve("driver.crt");
  }

  private Path key() {
    return folder().resolve("driver.key");
  }

  private Path folder() {
    return network.path().resolve("drivers");
  }
}
