package org.tidewater.server.http;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Asset;

/** Gives each test a new rig, and its operator's client, which has opened "a" and "b". */
@Timeout(120)
abstract class WithClient {
  static final Asset SHARES = Asset.of(ApiRig.ISIN);

  @TempDir Path folder;
  ApiRig rig;
  LedgerClient client;

  @BeforeEach
  final void start() throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
    client = client(ClientOptions.DEFAULT);
    client.open(List.of("a", "b")).join();
  }

  @AfterEach
  final void stop() {
    rig.close();
  }

  final LedgerClient client(ClientOptions options) {
    return rig.connector.client(rig.profile(), options);
  }
}
