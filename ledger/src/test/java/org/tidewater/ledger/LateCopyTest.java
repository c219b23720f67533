package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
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
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;

/** A copy of a request comes again, however late, at the cash root. */
class LateCopyTest {
  private static final long DAY_MILLIS = Limits.DEFAULT.keepMillis();
  private static final AccountPath OTHER = new AccountPath("other");
  private static final AccountPath NOT_YET = new AccountPath("not-yet");

  private TestNetwork net = network(Limits.DEFAULT.withHistory(DAY_MILLIS, 256));
  private long secrets;

  private static TestNetwork network(Limits limits) {
    TestNetwork network = new TestNetwork(limits, "bank - C");
    network.apply("C", new Command.Open(OTHER));
    return network;
  }

  @Test
  void whatWasBookedKeepsItsFirstAnswerForGood() {
    List<Command> job =
        List.of(
            issue("i", 10),
            move("m", 3),
            instruct("r", new Order.Redeem(MAIN, new Leg(EURO, new Amount(2)))));
    List<Result> first = job.stream().map(this::apply).toList();

    outlastTheKeepingTime();

    for (int i = 0; i < job.size(); i++) {
      assertThat(apply(job.get(i)))
          .isEqualTo(new Result.Accepted(((Result.Accepted) first.get(i)).instruction(), false));
    }
    assertThat(reason(move("m", 4))).isEqualTo(Refusal.REFERENCE_CONFLICT);
    assertThat(net.balance("C", EURO)).isEqualTo(5);
  }

  @Test
  void soDoesWhatWasRefused() {
    Result.Refused first = (Result.Refused) apply(move("m", 3));
    apply(issue("i", 10));

    outlastTheKeepingTime();

    assertThat(apply(move("m", 3))).isEqualTo(first.again());
    assertThat(reason(move("m", 1))).isEqualTo(Refusal.REFERENCE_REFUSED);
    assertThat(reason(receive("m", MAIN, lastRefusal()))).isEqualTo(Refusal.REFERENCE_REFUSED);
    assertThat(net.balance("C", EURO)).isEqualTo(10);
  }

  @Test
  void aConflictOutlastsTheInstructionThatCausedIt() {
    apply(issue("i", 10));
    apply(receive("r", MAIN, 0));
    assertThat(reason(move("r", 3))).isEqualTo(Refusal.REFERENCE_CONFLICT);

    outlastTheKeepingTime();

    assertThat(root().lookUp(CLIENT, new Reference("r"))).isNull();
    assertThat(reason(move("r", 3))).isEqualTo(Refusal.REFERENCE_CONFLICT);
  }

  @Test
  void onlyATryThatFollowsEveryRefusalMayTakeAnInstructionsReference() {
    Command first = receive("r", NOT_YET, 0);
    assertThat(reason(first)).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    apply(new Command.Open(NOT_YET));
    for (int round = 0; round < 70; round++) {
      Command heldUp = receive("r", NOT_YET, lastRefusal());
      assertThat(reason(first)).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
      assertThat(reason(heldUp)).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    }
    net.restoreTwin("C");

    assertThat(reason(receive("r", NOT_YET, Long.MAX_VALUE))).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    assertThat(reason(receive("r", NOT_YET, lastRefusal()))).isNull();
  }

  @Test
  void aNumberFromLostBooksFollowsNoLaterRefusal() {
    net.apply("C", new Command.Restored());
    root().links().all().forEach(link -> apply(new Command.Compared(link.neighbour(), 0, 0)));
    Command heldUp = receive("r", NOT_YET, 1);
    assertThat(reason(heldUp)).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    apply(new Command.Open(NOT_YET));

    assertThat(reason(heldUp)).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
  }

  @Test
  void aRefusalThatNoBooksCouldLiftLeavesAnInstructionsReferenceFree() {
    assertThat(reason(receive("r", new AccountPath("fund"), 0))).isEqualTo(Refusal.NOT_A_LEAF);

    assertThat(reason(receive("r", MAIN, 0))).isNull();
  }

  @Test
  void soDoesOneThatOnlyPutsItOff() {
    apply(new Command.Restrict(null, true, Revision.ANY));
    assertThat(reason(issue("i", 1))).isEqualTo(Refusal.DRAINING);
    assertThat(root().whyClosed()).isEqualTo(Refusal.DRAINING);
    apply(new Command.Restrict(null, false, Revision.ANY));

    assertThat(reason(issue("i", 1))).isNull();
  }

  @Test
  void aCancelThatFoundNothingNeverFindsAnything() {
    assertThat(reason(new Command.Cancel(CLIENT, new Reference("r"))))
        .isEqualTo(Refusal.UNKNOWN_REFERENCE);

    assertThat(reason(receive("r", MAIN, lastRefusal()))).isEqualTo(Refusal.REFERENCE_CONTROLLED);
  }

  @Test
  void norDoesAnotherClientsWhichUsesUpNoReference() {
    Grant desk =
        new Grant(
            new CredentialName("desk"),
            new ClientId("desk"),
            Rights.TRADER,
            new Subtree(MAIN),
            "0".repeat(64));
    apply(new Access.Issue(desk));
    Command cancel = new Access.Signed(desk, new Command.Cancel(CLIENT, new Reference("r")));
    assertThat(reason(cancel)).isEqualTo(Refusal.UNKNOWN_REFERENCE);

    assertThat(reason(receive("r", MAIN, 0))).isNull();

    assertThat(reason(cancel)).isEqualTo(Refusal.CONTROLLED_TOO_SOON);
    assertThat(root().lookUp(CLIENT, new Reference("r")).status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aCancelThatFoundAnInstructionNeverFindsAnother() {
    apply(receive("cancelled", MAIN, 0));
    apply(receive("expired", MAIN, 0));
    Command cancel = new Command.Cancel(CLIENT, new Reference("cancelled"));
    assertThat(reason(cancel)).isNull();

    outlastTheKeepingTime();

    assertThat(reason(receive("expired", MAIN, 0))).isNull();
    assertThat(reason(receive("cancelled", MAIN, 0))).isEqualTo(Refusal.REFERENCE_CONTROLLED);
    assertThat(reason(cancel)).isEqualTo(Refusal.UNKNOWN_REFERENCE);
  }

  @Test
  void anAccountPastTheLimitIsOnlyPutOff() {
    net = network(new Limits(9, 9, 9, DAY_MILLIS, 9, 9, 9, 9, DAY_MILLIS, 256, 0));
    for (int i = 0; i < 9; i++) {
      apply(new Command.Open(new AccountPath("filler-" + i)));
    }

    assertThat(reason(new Command.Open(NOT_YET)))
        .isEqualTo(Refusal.TOO_MANY_ACCOUNTS)
        .matches(Refusal::putsOff);
    apply(new Command.RaiseLimit(Limit.ACCOUNTS, 10));
    assertThat(reason(new Command.Open(NOT_YET))).isNull();
  }

  @Test
  void aSuspensionThatCameBeforeItsChildSuspendsNobody() {
    LedgerName child = new LedgerName("new");
    Command suspend = new Command.Restrict(child, true, Revision.FIRST);
    assertThat(reason(suspend)).isEqualTo(Refusal.NOT_A_CHILD);
    apply(
        new Command.Admit(
            new Newcomer(
                child,
                Role.BANK,
                Map.of(Tree.CASH, 2),
                root().config().ladder(),
                List.of("a", "b", "c"),
                "contact")));

    assertThat(reason(suspend)).isEqualTo(Refusal.REVISION_CONFLICT);
    assertThat(reason(new Command.Restrict(child, true, Revision.FIRST.next()))).isNull();
  }

  @Test
  void aBatchWaitsForTheMoveThatItFollowsWhetherThatIsBookedOrRefused() {
    apply(issue("i", 1));
    assertThat(batch("first", move("second", 1), move("third", 1)))
        .containsExactly(Refusal.OUT_OF_TURN, Refusal.OUT_OF_TURN);
    assertThat(reason(issue("in no list", 1))).isNull();

    assertThat(batch(null, move("first", 3))).containsExactly(Refusal.INSUFFICIENT_BALANCE);
    assertThat(batch("first", move("second", 1), move("third", 1))).containsOnlyNulls();
    assertThat(batch("third", move("fourth", 1))).containsExactly(Refusal.INSUFFICIENT_BALANCE);
  }

  @Test
  void nothingOvertakesAMoveThatWasPutOff() {
    net = network(new Limits(9, 9, 1, DAY_MILLIS, 9, 9, 9, 9, DAY_MILLIS, 256, 0));
    apply(issue("i", 1));
    assertThat(root().whyClosed()).isEqualTo(Refusal.HISTORY_FULL);

    assertThat(
            batch(
                null,
                move("first", 1),
                new Command.RaiseLimit(Limit.KEPT_INSTRUCTIONS, 9),
                move("second", 1)))
        .containsExactly(Refusal.HISTORY_FULL, null, Refusal.OUT_OF_TURN);
    assertThat(root().whyClosed()).isNull();
  }

  @Test
  void aLedgerThatIsFullOfFinishedWorkOpensAgainWithNoNewWork() {
    net = network(new Limits(9, 9, 1, DAY_MILLIS, 9, 9, 9, 9, DAY_MILLIS, 256, 0));
    apply(issue("i", 1));

    net.idle("C", 2 * DAY_MILLIS);

    assertThat(root().whyClosed()).isNull();
  }

  private void outlastTheKeepingTime() {
    for (int day = 0; day < 3; day++) {
      for (int i = 0; i < 300; i++) {
        net.instruct("C", new Order.Issue(OTHER, new Leg(EURO, new Amount(1))));
      }
      net.idle("C", DAY_MILLIS);
    }
    net.restoreTwin("C");
    assertThat(root().events(CLIENT, 0, 1).expired()).isTrue();
  }

  private List<@Nullable Refusal> batch(@Nullable String after, Command... items) {
    List<Command> commands = new ArrayList<>(List.of(items));
    commands.addFirst(
        new Command.InOrder(items.length, CLIENT, after == null ? null : new Reference(after)));
    return root().applyAll(net.nowMillis, commands).stream()
        .skip(1)
        .map(LateCopyTest::reason)
        .toList();
  }

  private Command receive(String reference, AccountPath account, long afterRefusal) {
    Deadline deadline = new Deadline(net.nowMillis / DAY_MILLIS * DAY_MILLIS + DAY_MILLIS);
    return new Command.Instruct(
        CLIENT,
        new Reference(reference),
        Orders.receipt(Split.of(EURO, new Amount(1), account), deadline),
        new Secret(++secrets, 0, 0, 0),
        0,
        Tag.NONE,
        afterRefusal);
  }

  private static Command issue(String reference, long cents) {
    return instruct(reference, new Order.Issue(MAIN, new Leg(EURO, new Amount(cents))));
  }

  private static Command move(String reference, long cents) {
    return instruct(reference, new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(cents))));
  }

  private static Command instruct(String reference, Order order) {
    return new Command.Instruct(CLIENT, new Reference(reference), order, null);
  }

  private long lastRefusal() {
    return root().lastRefusal(CLIENT);
  }

  private Ledger root() {
    return net.ledgers.get("C");
  }

  private Result apply(Command command) {
    return net.apply("C", command);
  }

  private @Nullable Refusal reason(Command command) {
    return reason(apply(command));
  }

  private static @Nullable Refusal reason(Result result) {
    return result instanceof Result.Refused refused ? refused.reason() : null;
  }
}
