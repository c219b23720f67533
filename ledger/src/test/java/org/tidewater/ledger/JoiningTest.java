package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** Which children a running ledger takes on. */
class JoiningTest {
  private final TestNetwork net =
      new TestNetwork(
          Limits.DEFAULT,
          "c2 M -",
          "c3 c2 -",
          "c4 c3 -",
          "c5 c4 -",
          "c6 c5 -",
          "bank - C",
          "alpha c2 bank");

  @ParameterizedTest
  @CsvSource({
    "c2,    new,   CUSTODIAN,   3, 0,",
    "c5,    new,   INSTITUTION, 6, 0,",
    "C,     new,   BANK,        0, 2,",
    "alpha, new,   INSTITUTION, 4, 4,",
    "c2,    alpha, CUSTODIAN,   3, 0, NAME_TAKEN",
    "c2,    ALPHA, CUSTODIAN,   3, 0, NAME_TAKEN",
    "c2,    c2,    CUSTODIAN,   3, 0, NAME_TAKEN",
    "c2,    M,     CUSTODIAN,   3, 0, NAME_TAKEN",
    "c6,    new,   INSTITUTION, 7, 0, TOO_DEEP",
    "c6,    new,   INSTITUTION, 6, 0, TOO_DEEP",
    "c2,    new,   CUSTODIAN,   2, 0, WRONG_PARENT",
    "c2,    new,   BANK,        0, 3, WRONG_PARENT",
    "c2,    new,   BANK,        0, 0, WRONG_PARENT",
    "c2,    new,   INSTITUTION, 3, 3, WRONG_PARENT",
    "M,     new,   DEPOSITORY,  2, 0, WRONG_PARENT",
    "alpha, new,   CUSTODIAN,   4, 0, WRONG_PARENT",
    "alpha, new,   INSTITUTION, 4, 0, WRONG_PARENT"
  })
  void admitsOnlyWhatFits(
      String parent, String name, Role role, int securities, int cash, Refusal refusal) {
    Result result = net.apply(parent, admit(name, role, securities, cash, Ladder.DEFAULT));

    assertThat(result instanceof Result.Refused refused ? refused.reason() : null)
        .isEqualTo(refusal);
    assertThat(net.ledgers.get(parent).joined()).hasSize(refusal == null ? 1 : 0);
  }

  @Test
  void refusesAnotherLadder() {
    Ladder other = new Ladder(300, 1_500, 1_000, 1_000, 10_000);

    assertThat(net.apply("c2", admit("new", Role.CUSTODIAN, 3, 0, other)))
        .isEqualTo(new Result.Refused(Refusal.LADDER_DIFFERS, Field.LADDER));
  }

  @Test
  void aRepeatChangesNothingAndASnapshotKeepsTheChild() {
    Command admit = admit("new", Role.CUSTODIAN, 3, 0, Ladder.DEFAULT);
    net.apply("c2", admit);
    net.restoreTwin("c2");

    assertThat(net.apply("c2", admit)).isEqualTo(Result.DONE);
    assertThat(net.apply("c2", admit("new", Role.INSTITUTION, 3, 0, Ladder.DEFAULT)))
        .isInstanceOf(Result.Refused.class);
    Ledger live = net.ledgers.get("c2");
    Ledger restored = Ledger.restore(live.config(), live.snapshot(), live.shelf(), Salt.NONE);
    assertThat(restored.joined()).isEqualTo(live.joined()).hasSize(1);
    assertThat(restored.links().find(new LedgerName("new"))).isNotNull();
  }

  private static Command admit(String name, Role role, int securities, int cash, Ladder ladder) {
    Map<Tree, Integer> depths = new TreeMap<>(Map.of(Tree.SECURITIES, securities, Tree.CASH, cash));
    depths.values().removeIf(depth -> depth == 0);
    return new Command.Admit(
        new Newcomer(
            new LedgerName(name), role, depths, ladder, List.of("a", "b", "c"), "contact"));
  }
}
