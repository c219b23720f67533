package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.json.Condition;

/** A group that stands still on old disks has no leader, so its books do not say that it does. */
class OldDisksConditionTest extends WithClient {
  @Test
  void theConditionIsHaltedWithThatAlarm() {
    rig.replicas.getFirst().disksOld = true;

    Condition now = client(ClientOptions.DEFAULT.pinnedTo(0)).operator().condition().join();

    assertThat(now.stage()).isEqualTo(Condition.Stage.HALTED);
    assertThat(now.alarms()).containsKey("halted");
  }
}
