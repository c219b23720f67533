package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.port.Clock;
import org.tidewater.server.metrics.AlarmLog;

class AlarmLogTest extends WithClient implements Clock {
  private long nowMillis;

  @Test
  void aSurvivorWithNoLeaderLogsItsAlarmsThoughOneThatIsStartingDoesNot() {
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    AlarmLog log = new AlarmLog(List.of(replica), this);
    replica.connected = false;
    replica.clockAlarms = Set.of(ClockAlarm.LOG_AHEAD);
    assertThat(aSecondLater(log, replica)).isEmpty();
    replica.connected = true;
    assertThat(aSecondLater(log, replica)).containsExactly("LOG_AHEAD");

    replica.connected = false;
    replica.clockAlarms = Set.of(ClockAlarm.CLOCK_WRONG);

    assertThat(aSecondLater(log, replica)).containsExactly("CLOCK_WRONG");
  }

  private Set<String> aSecondLater(AlarmLog log, ScriptedReplica replica) {
    nowMillis += 1_000;
    log.checkIfDue();
    return log.standing(replica.name());
  }

  @Override
  public long monotonicMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    return nowMillis;
  }
}
