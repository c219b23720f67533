package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.replica.answer.ClockAlarm;

/** The serving machine's clock is a day behind its ledger's, and no answer goes by it. */
@Timeout(120)
class WrongClockTest {
  private static final String ACCOUNT = "bank/emea/a";

  private final Instant deadline = Instant.now().plus(Duration.ofHours(1));
  private Office office;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    office = new Office(folder, deadline);
    office.fund("emea", ACCOUNT);
    office.rig.reserveReplicas.forEach(
        replica -> replica.clockErrorMillis = -Duration.ofDays(1).toMillis());
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @Test
  void aDryRunJudgesDeadlinesByTheLedgersTime() throws Exception {
    assertThat(rehearse(deadline)).contains("deadline_too_near");
    assertThat(rehearse(deadline.plus(Duration.ofDays(1)))).contains("\"refused\":0");
  }

  @Test
  void everyViewOfAnInstructionIsOverdueByTheLedgersTime() throws Exception {
    Object payment = office.payment("paid", ACCOUNT, office.expectedByChild()).build();

    assertThat(
            List.of(
                office.succeed("emea", "instructions", payment),
                office.succeed("emea", "instructions/paid", null),
                office.succeed("emea", "instructions", null),
                office.succeed("emea", "instructions/paid/hold?hold_revision=0", Map.of())))
        .map(answer -> answer.findValue("status").stringValue())
        .containsOnly("overdue");
  }

  @Test
  void statusCountsOverdueLocksByTheLedgersTimeAndShowsClockAlarms() throws Exception {
    Object payment = office.payment("paid", ACCOUNT, office.expectedByChild()).build();
    office.succeed("emea", "instructions", payment);
    office.rig.reserveReplicas.getFirst().clockAlarms = Set.of(ClockAlarm.CLOCK_WRONG);

    assertThat(office.rig.send(ApiRig.RESERVE, "GET", Office.PATH + "status", "").body())
        .contains("\"overdue_locks\":2", "\"clock_wrong\":1");
  }

  private String rehearse(Instant due) throws Exception {
    String file =
        "reference,side,isin,quantity,amount,currency,deadline,securities_account,cash_account\n"
            + "row,receive,,,1,EUR,%s,,%s\n".formatted(due, ACCOUNT);
    return office.rig.send("emea", "POST", Office.PATH + "files?dry_run=true", file).body();
  }
}
