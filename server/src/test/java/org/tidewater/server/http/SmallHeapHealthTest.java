package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.memory.MemoryBudget;

class SmallHeapHealthTest {
  private static final LedgerName RAISED = new LedgerName("raised");

  @Test
  void aHeapThatARaiseHasOutgrownFailsBothChecksAndHealthSaysWhy(@TempDir Path folder)
      throws Exception {
    try (ApiRig rig = new ApiRig(folder, Limits.DEFAULT)) {
      assertThat(rig.send(ApiRig.OPERATOR, "GET", "health", "").statusCode()).isEqualTo(200);

      assertThat(rig.send(ApiRig.OPERATOR, "HEAD", "/v1/live", "").statusCode()).isEqualTo(200);
      assertThat(rig.send(ApiRig.OPERATOR, "OPTIONS", "/v1/live", "").statusCode()).isEqualTo(200);

      MemoryBudget.OWN.noteLimit(RAISED, Integer.MAX_VALUE);

      assertThat(rig.send(ApiRig.OPERATOR, "HEAD", "/v1/ready", "").statusCode()).isEqualTo(503);
      assertThat(rig.send(ApiRig.OPERATOR, "GET", "/v1/ready", "").statusCode()).isEqualTo(503);
      assertThat(rig.send(ApiRig.OPERATOR, "GET", "health", "").body())
          .contains("unavailable", "-Xmx");
    } finally {
      MemoryBudget.OWN.remove(RAISED);
    }
  }
}
