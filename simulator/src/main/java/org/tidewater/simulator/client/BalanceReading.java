package org.tidewater.simulator.client;

import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.world.Trace;

/** One read of a whole ledger's balances, and its answer once there is one. */
public final class BalanceReading {
  private final LedgerName ledger;
  private final BalanceQuery query;
  private final boolean fresh;
  private final long beganMicros;
  private long endedMicros = SimulatedParty.NEVER;
  private @Nullable Answer<Balances> answer;

  BalanceReading(LedgerName ledger, @Nullable Tree tree, boolean fresh, long beganMicros) {
    this.ledger = ledger;
    this.query = everything(tree);
    this.fresh = fresh;
    this.beganMicros = beganMicros;
  }

  /** Every account at every level, in one page. */
  public static BalanceQuery everything(@Nullable Tree tree) {
    return new BalanceQuery(null, tree, null, AccountPath.MAX_SEGMENTS, null, Integer.MAX_VALUE);
  }

  public LedgerName ledger() {
    return ledger;
  }

  public BalanceQuery query() {
    return query;
  }

  /** False if the client asked for the books as they stand. */
  public boolean isFresh() {
    return fresh;
  }

  public long beganMicros() {
    return beganMicros;
  }

  public long endedMicros() {
    return endedMicros;
  }

  /** Absent while the read waits, and for ever if its replica died. */
  public Optional<Answer<Balances>> answer() {
    return Optional.ofNullable(answer);
  }

  public Optional<Balances.Page> page() {
    return answer instanceof Answer.Ok<Balances>(Balances.Page page)
        ? Optional.of(page)
        : Optional.empty();
  }

  /** An account's figures in a read that succeeded. */
  public Balances.Holding holding(AccountPath account, Asset asset) {
    return find(
        asset,
        requirePage().accounts().stream()
            .filter(row -> row.account().equals(account))
            .flatMap(row -> row.holdings().stream()));
  }

  /** The whole ledger's figures in a read that succeeded. */
  public Balances.Holding total(Asset asset) {
    return find(asset, requirePage().totals().stream());
  }

  private Balances.Page requirePage() {
    return page().orElseThrow(() -> new IllegalStateException(this + " gave " + answer));
  }

  private static Balances.Holding find(Asset asset, Stream<Balances.Holding> holdings) {
    return holdings
        .filter(holding -> holding.asset().equals(asset))
        .findFirst()
        .orElse(new Balances.Holding(asset, Amount.ZERO, Amount.ZERO, 0));
  }

  void answered(Answer<Balances> answer, long micros) {
    this.answer = answer;
    this.endedMicros = micros;
  }

  @Override
  public String toString() {
    return "the read of " + ledger + " that began at " + Trace.seconds(beganMicros);
  }
}
