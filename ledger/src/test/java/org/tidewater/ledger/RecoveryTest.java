package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;

/** Whom a restored ledger waits for, and what it remembers once it goes on. */
class RecoveryTest {
  private static final LedgerName GAMMA = new LedgerName("gamma");
  private static final LedgerName FUND = new LedgerName("fund1");

  private final TestNetwork net = TestNetwork.standard();

  @Test
  void aCustodianDoesNotWaitForAChildThatWasEmptiedAndSuspended() {
    net.apply("cust1", new Command.Restrict(GAMMA, true, Revision.ANY));

    restore("cust1", GAMMA);

    assertThat(recovery("cust1").isServing()).isTrue();
  }

  @Test
  void suchAChildThatIsAheadShutsOnlyItsOwnLink() {
    net.apply("cust1", new Command.Restrict(GAMMA, true, Revision.ANY));
    net.apply("cust1", new Command.Restored());
    net.apply("cust1", new Command.Compared(GAMMA, 1, 1));

    restore("cust1", GAMMA);

    assertThat(net.health("cust1").alarms()).containsOnlyKeys(Alarm.RESTORED, Alarm.CHILD_AHEAD);
  }

  @Test
  void aChildThatHoldsSomethingIsAwaitedUntilAnOperatorExcusesIt() {
    net.fund("gamma", SHARE, 1);
    net.apply("cust1", new Command.Restrict(GAMMA, true, Revision.ANY));
    restore("cust1", GAMMA);
    assertThat(recovery("cust1").isServing()).isFalse();

    net.apply("cust1", new Command.Excused(GAMMA));

    assertThat(recovery("cust1").isServing()).isTrue();
  }

  @Test
  void anExcusedChildIsSuspendedAndNoParentIsEverExcused() {
    LedgerName parent = new LedgerName("M");
    net.apply("cust1", new Command.Restored());
    net.apply("cust1", new Command.Excused(GAMMA));
    net.apply("cust1", new Command.Excused(parent));
    net.restoreTwin("cust1");
    net.apply("cust1", new Command.Compared(new LedgerName("alpha"), 0, 0));
    assertThat(recovery("cust1").isServing()).isFalse();

    net.apply("cust1", new Command.Compared(parent, 0, 0));

    assertThat(recovery("cust1").isServing()).isTrue();
    assertThat(net.ledgers.get("cust1").closures().isSuspended(GAMMA)).isTrue();
  }

  @Test
  void aChildWithOpenWorkCannotBeExcused() {
    net.expect("gamma", SHARE, 1);
    net.run();
    restore("cust1", GAMMA);

    net.apply("cust1", new Command.Excused(GAMMA));

    assertThat(recovery("cust1").whyNotExcusable(GAMMA)).isEqualTo(Refusal.CHILD_NEEDED);
    assertThat(recovery("cust1").isServing()).isFalse();
  }

  @Test
  void anInstitutionNeverAssumesWhatAFundMayHaveTradedInside() {
    LedgerName empty = new LedgerName("fund2");
    net.fund("fund1", EURO, 1);
    net.apply("alpha", new Command.Restrict(empty, true, Revision.ANY));

    restore("alpha", empty);

    assertThat(recovery("alpha").awaits(empty)).isTrue();
    assertThat(recovery("alpha").whyNotExcusable(empty)).isNull();
    assertThat(recovery("alpha").whyNotExcusable(FUND)).isEqualTo(Refusal.CHILD_NEEDED);
  }

  @Test
  void aDisputeThatIsInTheBackupIsNoNewGap() {
    net.fund("gamma", SHARE, 1);
    net.apply("cust1", new Command.Compared(GAMMA, 1, 1));

    restore("cust1", GAMMA);

    assertThat(recovery("cust1").isServing()).isTrue();
    assertThat(net.health("cust1").alarms()).containsOnlyKeys(Alarm.RESTORED, Alarm.CHILD_AHEAD);
  }

  @ParameterizedTest
  @CsvSource({"1, SERVING", "2, BEHIND"})
  void aFundThatWasInDisputeMayHaveTradedSinceSoItIsAskedAgain(long gap, Recovery.Stage end) {
    net.fund("fund1", EURO, 1);
    net.apply("alpha", new Command.Compared(FUND, 1, 1));
    restore("alpha", FUND);
    net.restoreTwin("alpha");
    assertThat(recovery("alpha").stage()).isEqualTo(Recovery.Stage.CONFIRMING);
    assertThat(recovery("alpha").whyNotExcusable(FUND)).isNull();

    net.apply("alpha", new Command.Compared(FUND, gap, 1));

    assertThat(recovery("alpha").stage()).isEqualTo(end);
    assertThat(recovery("alpha").isWitnessTo(FUND)).isFalse();
  }

  @Test
  void aCustodianIsItsOwnWitnessBesideAFrozenChildUnlessThatHasWorkOpen() {
    LedgerName alpha = new LedgerName("alpha");
    net.expect("gamma", SHARE, 1);
    net.run();
    net.apply("cust1", new Command.Restored());

    net.apply("cust1", new Command.Unwitnessed(alpha));
    net.apply("cust1", new Command.Unwitnessed(GAMMA));
    net.apply("cust1", new Command.Unwitnessed(new LedgerName("M")));

    assertThat(recovery("cust1").awaits(alpha)).isFalse();
    assertThat(recovery("cust1").isUnwitnessed(GAMMA)).isTrue();
    assertThat(recovery("cust1").whyNotExcusable(GAMMA)).isNull();
    assertThat(recovery("cust1").isWitnessTo(alpha)).isFalse();

    net.apply("cust1", new Command.Compared(new LedgerName("M"), 0, 0));

    assertThat(recovery("cust1").isServing()).isFalse();
    assertThat(recovery("cust1").isWitnessTo(GAMMA)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"screen", "desk", "desk-2"})
  void noReaderLiftsTheGuardOnARevokedTradersAccounts(String reader) {
    Grant trader = grant("desk", "desk", Rights.TRADER, "a");
    net.apply("beta", new Access.Issue(trader));
    restore("beta", GAMMA);
    String client = reader.equals("desk-2") ? reader : "desk";

    net.apply("beta", new Access.Issue(grant(reader, client, Rights.READER, "b")));
    net.restoreTwin("beta");

    Grant renamed = grant("desk-2", "desk-2", Rights.TRADER, "c");
    Credentials credentials = net.ledgers.get("beta").credentials();
    assertThat(credentials.awaitingReplacement(renamed)).isEqualTo(trader);
    Command rename = new Access.Issue(renamed, false, true);
    Result.Refused refused = (Result.Refused) net.apply("beta", rename);
    net.apply("beta", new Access.Issue(grant("successor", "desk", Rights.TRADER, "d")));
    assertThat(credentials.awaitingReplacement(renamed)).isNull();
    assertThat(net.apply("beta", rename)).as("a late copy").isEqualTo(refused.again());
  }

  @Test
  void aRestoreDatesItsOwnRevocationsWhenItResumes() {
    Grant gone = grant("gone", "gone", Rights.READER, "a");
    Grant desk = grant("desk", "desk", Rights.TRADER, "b");
    net.apply("beta", new Access.Issue(gone));
    net.apply("beta", new Access.Issue(desk));
    net.apply("beta", new Access.Revoke(gone.name(), Access.Revoke.WHICHEVER));
    long backedUpMillis = net.nowMillis;
    net.nowMillis += 60_000;

    restore("beta", GAMMA);
    net.restoreTwin("beta");
    net.apply("beta", new Command.Tick());

    assertThat(net.ledgers.get("beta").credentials().all())
        .extracting(Credentials.Issued::revokedMillis)
        .containsExactly(net.nowMillis, backedUpMillis);
  }

  private static Grant grant(String name, String client, Rights rights, String digit) {
    return new Grant(
        new CredentialName(name),
        new ClientId(client),
        rights,
        new Subtree(MAIN),
        digit.repeat(64));
  }

  @Test
  void aMoveThatSurvivedInAnOldBackupIsNotBookedAgain() {
    AccountPath other = new AccountPath("other");
    net.fund("beta", EURO, 5_000);
    net.apply("beta", new Command.Open(other));
    Order move = new Order.Move(MAIN, other, new Leg(EURO, new Amount(1)));
    Command first = new Command.Instruct(CLIENT, new Reference("first"), move, null);
    net.apply("beta", first);
    for (int left = 4_000; left > 0; left--) {
      net.instruct("beta", move);
    }
    net.nowMillis += 3 * Limits.DEFAULT.keepMillis();
    restore("beta", GAMMA);

    net.instruct("beta", move);
    net.restoreTwin("beta");
    assertThat(((Result.Accepted) net.apply("beta", first)).created()).isFalse();
    assertThat(net.ledgers.get("beta").events(CLIENT, 1, 1).expired()).isFalse();

    // Nothing is forgotten for a week after a loss.
    net.idle("beta", 7 * Limits.DEFAULT.keepMillis());
    net.instruct("beta", move);
    assertThat(net.ledgers.get("beta").events(CLIENT, 1, 1).expired()).isTrue();
    assertThat(((Result.Accepted) net.apply("beta", first)).created()).isFalse();
  }

  /** Every neighbour but one confirms its link. */
  private void restore(String ledger, LedgerName silent) {
    net.apply(ledger, new Command.Restored());
    for (Link link : net.ledgers.get(ledger).links().all()) {
      if (!link.neighbour().equals(silent)) {
        net.apply(ledger, new Command.Compared(link.neighbour(), 0, 0));
      }
    }
  }

  private Recovery recovery(String ledger) {
    return net.ledgers.get(ledger).recovery();
  }
}
