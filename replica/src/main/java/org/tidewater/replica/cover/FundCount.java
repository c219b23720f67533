package org.tidewater.replica.cover;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.wire.LinkFrame;

/**
 * Keeps an institution that has lost work waiting until it knows as many funds as its operator has
 * counted. Every other record of a fund, the {@link RollCall}'s too, can be lost with the books.
 */
public final class FundCount {
  private final LedgerReader ledger;
  private final Recovery recovery;
  private final Supplier<List<Newcomer>> admitted;

  /** An institution with no keeper admits nobody, so it need not be told. */
  private final BooleanSupplier isKept;

  FundCount(LedgerReader ledger, Supplier<List<Newcomer>> admitted, BooleanSupplier isKept) {
    this.ledger = ledger;
    this.recovery = ledger.recovery();
    this.admitted = admitted;
    this.isKept = isKept;
  }

  /** Why a rebuild cannot begin, or null. It would take on each fund that has shown its pass. */
  public @Nullable Obstacle obstacle() {
    return obstacleKnowing(
        Stream.concat(recovery.children().stream(), admitted.get().stream().map(Newcomer::name))
            .distinct()
            .count());
  }

  /** Without its parents' word, the ledger does not serve. */
  boolean holdsBack(LedgerName neighbour, LinkFrame frame) {
    return frame instanceof LinkFrame.Positions
        && recovery.stage() == Recovery.Stage.CONFIRMING
        && ledger.config().trusts(neighbour)
        && obstacleKnowing(recovery.children().size()) != null;
  }

  private @Nullable Obstacle obstacleKnowing(long funds) {
    Integer counted = recovery.countedFunds();
    if (ledger.config().role() != Role.INSTITUTION) {
      return null;
    } else if (counted == null) {
      return isKept.getAsBoolean() ? Obstacle.FUNDS_UNCOUNTED : null;
    }
    if (counted < funds) {
      return Obstacle.FUNDS_UNCOUNTED; // A count that leaves one out may leave out another.
    }
    return counted > funds ? Obstacle.FUND_MISSING : null;
  }
}
