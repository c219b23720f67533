package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.code;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;

/** Books from a backup say {@code unconfirmed} a moment before their leader has logged that. */
class JustRestoredTest extends WithClient {
  @Test
  void anOperatorWhoIsQuickerThanTheLeaderIsToldToTryAgain() {
    OperatorClient operator = client(ClientOptions.DEFAULT.pinnedTo(0).withoutRetries()).operator();
    synchronized (rig.csd) {
      rig.csd.recovery().markFromBackup(List.of(), null);
    }
    assertThat(operator.condition().join().stage()).isEqualTo(Condition.Stage.UNCONFIRMED);

    assertThat(List.of(code(operator.excuse("child")), code(operator.rebuild())))
        .containsOnly(ErrorCode.UNAVAILABLE);

    synchronized (rig.csd) {
      var _ = rig.csd.apply(0, new Command.Restored());
    }
    operator.excuse("child").join();
    assertThat(rig.csd.closures().isSuspended(new LedgerName("child"))).isTrue();
  }
}
