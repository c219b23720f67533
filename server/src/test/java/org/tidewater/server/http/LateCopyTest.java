package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.code;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/** A write that was given up on, and arrives after its sender has gone on to do the opposite. */
class LateCopyTest extends WithClient {

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateCopyOfAHoldOrReleaseUndoesNothing(boolean heldAtLast) {
    Instant deadline = Instant.now().plusSeconds(600);
    client
        .instruct(
            InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").hold(heldAtLast).build())
        .join();
    rig.replicas.getFirst().delaying = true;
    DeskClient desk = client.desk();

    assertThat((heldAtLast ? desk.release("in") : desk.hold("in")).join().held())
        .isEqualTo(!heldAtLast);
    (heldAtLast ? desk.hold("in") : desk.release("in")).join();

    assertThat(rig.replicas.getFirst().deliverDelayed())
        .containsExactly(new Result.Refused(Refusal.REVISION_CONFLICT, Field.HOLD_REVISION));
    assertThat(desk.lookUp("in").join().held()).isEqualTo(heldAtLast);
  }

  @Test
  void aLateWaiverDoesNotEndALaterRuleOnTotals() throws Exception {
    client.operator().requireTotals(true).join();

    assertThat(post("totals/waive?totals_revision=0", "")).contains("revision_conflict");
    assertThat(client.operator().freshCondition().join().totalsRequired()).isTrue();
  }

  @Test
  void aHoldThatChangesNothingStillShutsOutAnEarlierRelease() {
    Instant deadline = Instant.now().plusSeconds(600);
    client
        .instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").hold(true).build())
        .join();
    rig.replicas.get(1).delaying = true;

    assertThat(
            code(client(ClientOptions.DEFAULT.pinnedTo(1).withoutRetries()).desk().release("in")))
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    client.desk().hold("in").join();

    assertThat(rig.replicas.get(1).deliverDelayed()).hasSize(1);
    assertThat(client.lookUp("in").join().held()).isTrue();
  }

  @Test
  void resendsAHoldWhoseAnswerWasLost() throws Exception {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();

    for (int copy = 0; copy < 2; copy++) {
      assertThat(
              rig.send(ApiRig.OPERATOR, "POST", "instructions/in/hold?hold_revision=0", "").body())
          .contains("\"held\":true,\"hold_revision\":1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          instructions/in/hold     | {}                 | hold_revision       | GET instructions/
          instructions/in/release  | {}                 | hold_revision       | GET instructions/
          instructions/in/priority | {"priority": 9}    | priority_revision   | GET instructions/
          suspend                  | {"child": "child"} | suspension_revision | GET condition
          resume                   | {"child": "child"} | suspension_revision | GET condition
          drain                    | {}                 | drain_revision      | GET condition
          resume                   | {}                 | drain_revision      | GET condition
          totals/waive             | {}                 | totals_revision     | GET condition
          alarms/clear             | {}                 | alarm_revision      | GET condition
          """)
  void aControlThatNamesNoRevisionIsRefused(String path, String body, String field, String source)
      throws Exception {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();
    rig.replicas.getFirst().delaying = true;

    assertThat(post(path, body))
        .contains("missing_field", "\"field\":\"" + field, field + "=N", source);
    assertThat(rig.replicas.getFirst().deliverDelayed()).isEmpty();
  }

  @Test
  void theClientIsToldTheOutcomeOfWhatItControlsTooLate() {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();
    DeskClient desk = client.desk();
    desk.cancel("in").join();

    assertThat(List.of(desk.hold("in"), desk.release("in"), desk.prioritise("in", 1)))
        .map(answer -> answer.join().status())
        .containsOnly(InstructionStatus.CANCELLED);
  }

  @Test
  void aLateChangeOfPriorityUndoesNothing() {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();
    rig.replicas.getFirst().delaying = true;
    client.desk().prioritise("in", 9).join();
    client.desk().prioritise("in", 0).join();

    assertLateCopyIsRefused(Field.PRIORITY_REVISION);
    assertThat(client.lookUp("in").join().priority()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"child, true", "child, false", ", true", ", false"})
  void aLateSuspendDrainOrResumeUndoesNothing(String child, boolean closedAtLast) {
    restrict(child, closedAtLast);
    rig.replicas.getFirst().delaying = true;
    restrict(child, !closedAtLast);
    restrict(child, closedAtLast);

    assertLateCopyIsRefused(child == null ? Field.DRAIN_REVISION : Field.SUSPENSION_REVISION);
    assertThat(rig.csd.closures().shutsOut(new LedgerName("child"))).isEqualTo(closedAtLast);
  }

  @Test
  void aReplicaThatLagsStillGivesTheCurrentRevision() {
    rig.replicas.getFirst().missed.add(new Command.Restrict(null, true, Revision.ANY));
    client.operator().resume(null).join();

    assertThat(client.operator().condition().join().draining()).isFalse();
  }

  @Test
  void aLateClearingLeavesANewAlarmRaised() {
    misbehave(1);
    rig.replicas.getFirst().delaying = true;
    assertThat(client.operator().clearAlarms().join()).containsExactly("neighbour_misbehaved");
    misbehave(2);

    assertLateCopyIsRefused(Field.ALARM_REVISION);
    assertThat(client.operator().condition().join().alarms())
        .containsOnlyKeys("neighbour_misbehaved");
  }

  @Test
  void onlyANewKindOfAlarmStopsAClearing() throws Exception {
    misbehave(1);
    assertThat(post("alarms/clear?alarm_revision=0", "")).contains("revision_conflict");
    misbehave(2);
    assertThat(post("alarms/clear?alarm_revision=1", "")).doesNotContain("error");
    assertThat(client.operator().condition().join().alarms()).isEmpty();
  }

  @Test
  void eachClosureHasItsOwnRevisionAndARepeatSucceeds() throws Exception {
    String child = "{\"child\": \"child\"}";
    for (int copy = 0; copy < 2; copy++) {
      assertThat(post("drain?drain_revision=0", "")).doesNotContain("error");
      assertThat(post("suspend?suspension_revision=0", child)).doesNotContain("error");
    }
    assertThat(post("resume?drain_revision=1", child))
        .contains("invalid_value", "takes suspension_revision");

    Ledger restored =
        Ledger.restore(rig.csd.config(), rig.csd.snapshot(), rig.csd.shelf(), Salt.NONE);
    assertThat(
            List.of(restored.closures().of(null), restored.closures().of(new LedgerName("child"))))
        .containsOnly(new Closures.Closure(true, new Revision(1), false));
  }

  private void assertLateCopyIsRefused(Field field) {
    assertThat(rig.replicas.getFirst().deliverDelayed())
        .containsExactly(new Result.Refused(Refusal.REVISION_CONFLICT, field));
  }

  private void restrict(String child, boolean closed) {
    OperatorClient operator = client.operator();
    if (closed) {
      (child == null ? operator.drain() : operator.suspend(child)).join();
    } else {
      operator.resume(child).join();
    }
  }

  /** The child sends what only a parent may. */
  private void misbehave(long position) {
    Message gone =
        new Message.Gone(Tree.SECURITIES, Secret.read(new ByteReader(new byte[32])).hash());
    synchronized (rig.csd) {
      rig.csd.apply(
          System.currentTimeMillis(),
          new Command.Deliver(new LedgerName("child"), position, List.of(gone), 0));
    }
  }

  private String post(String path, String body) throws Exception {
    return rig.send(ApiRig.OPERATOR, "POST", path, body).body();
  }
}
