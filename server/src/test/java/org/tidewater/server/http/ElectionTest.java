package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What callers get from a replica that knows no leader. */
@Timeout(120)
class ElectionTest {
  @Test
  void anIssuedTokenWorksThroughAnElectionButNotOutOfTouch(@TempDir Path folder) throws Exception {
    Office office = new Office(folder, Instant.now().plusSeconds(3_600));
    try {
      ScriptedReplica replica = office.rig.reserveReplicas.getFirst();
      replica.electing = true;
      assertThat(whoAmI(office)).isEqualTo(200);
      replica.connected = false;
      assertThat(whoAmI(office)).isEqualTo(503);
    } finally {
      office.close();
    }
  }

  private static int whoAmI(Office office) throws Exception {
    return office.rig.send("emea", "GET", Office.PATH + "whoami", "").statusCode();
  }
}
