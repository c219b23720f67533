package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;

class RaisedLimitsTest {
  private static final Limits FOUNDING = TestNetwork.limits(1_000, 2, 1_000, 1_000);

  private final TestNetwork net = TestNetwork.standard(FOUNDING);

  @ParameterizedTest
  @EnumSource
  void aRaiseOutlastsASnapshotAndALateLowerOne(Limit limit) {
    int value = FOUNDING.of(limit) + 2;
    assertThat(net.apply("alpha", new Command.RaiseLimit(limit, value))).isEqualTo(Result.DONE);
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", new Command.RaiseLimit(limit, value - 1)))
        .isEqualTo(new Result.Refused(Refusal.LIMIT_LOWERED, Field.VALUE));
    assertThat(net.apply("alpha", new Command.RaiseLimit(limit, value))).isEqualTo(Result.DONE);
    for (Limit any : Limit.values()) {
      assertThat(net.ledgers.get("alpha").limits().of(any))
          .isEqualTo(any == limit ? value : FOUNDING.of(any));
    }
  }

  @Test
  void aLedgerWithNoMemoryLimitTakesNoneThatItNearlyFills() {
    TestNetwork unlimited = new TestNetwork(Limits.DEFAULT);
    for (int i = 0; i < 15_000; i++) {
      unlimited.apply("M", new Command.Open(new AccountPath("fund/a" + i)));
    }

    assertThat(unlimited.apply("M", new Command.RaiseLimit(Limit.MEMORY_MIB, 2)))
        .isEqualTo(new Result.Refused(Refusal.LIMIT_LOWERED, Field.VALUE));
    assertThat(unlimited.apply("M", new Command.RaiseLimit(Limit.MEMORY_MIB, 100)))
        .isEqualTo(Result.DONE);
  }

  @Test
  void butAnUpgradeGivesItTheOneThatItsHeapHolds() {
    TestNetwork unlimited = new TestNetwork(Limits.DEFAULT);
    for (int i = 0; i < 10_000; i++) {
      unlimited.apply("M", new Command.Open(new AccountPath("fund/a" + i)));
    }

    unlimited.ledgers.get("M").limitMemory(2);

    assertThat(unlimited.ledgers.get("M").limits().memoryMib()).isEqualTo(2);
  }

  @Test
  void aFullLedgerOpensAccountsAgain() {
    Command last = new Command.Open(new AccountPath("last"));
    for (int i = 0; i < FOUNDING.accounts(); i++) {
      net.apply("beta", new Command.Open(new AccountPath("a" + i)));
    }
    assertThat(net.apply("beta", last)).isInstanceOf(Result.Refused.class);

    net.apply("beta", new Command.RaiseLimit(Limit.ACCOUNTS, FOUNDING.accounts() + 1));

    assertThat(net.apply("beta", last)).isEqualTo(Result.DONE);
  }

  @Test
  void aChildMayHoldMoreLocksAtOnce() {
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 100);
    net.ledgers
        .keySet()
        .forEach(name -> net.apply(name, new Command.RaiseLimit(Limit.LOCKS_PER_CHILD, 100)));
    net.hold(hop -> hop.message() instanceof Message.Claim);

    List<Handle> buyers =
        Stream.generate(() -> net.buy("beta", net.sell("alpha", 1, 1))).limit(5).toList();
    net.run();

    assertThat(buyers).extracting(Handle::status).containsOnly(Status.LOCKED);
    net.assertEverythingEnds();
  }
}
