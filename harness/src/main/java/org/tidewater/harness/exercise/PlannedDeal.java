package org.tidewater.harness.exercise;

import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Outcome;
import org.tidewater.harness.history.SentOrder;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Scope;

/**
 * A trade or a transfer, before it is instructed.
 *
 * @param seller delivers the securities, or the cash if there are none
 */
record PlannedDeal(Side seller, Side buyer, Instant deadline) {
  /**
   * One party's half.
   *
   * @param legs each asset's units by account
   */
  record Side(
      RecordingClient caller,
      String reference,
      Map<Asset, Map<String, Long>> legs,
      @Nullable Integer internal,
      @Nullable Instant date,
      boolean held) {
    static Side of(
        RecordingClient caller,
        RecordingClient other,
        Topology topology,
        Map<Asset, Map<String, Long>> legs) {
      Scope scope = topology.scope(caller.name(), other.name());
      return new Side(
          caller,
          caller.newReference(),
          legs,
          scope.isInternal() ? scope.stepsUp() : null,
          null,
          false);
    }

    Side deferred(@Nullable Instant until, boolean onHold) {
      return new Side(caller, reference, legs, internal, until, onHold);
    }

    CompletableFuture<Outcome> outcome() {
      return caller.outcome(reference);
    }
  }

  /** The same deal, in which one party has a settlement date or starts on hold. */
  PlannedDeal deferred(boolean bySeller, @Nullable Instant date, boolean held) {
    return bySeller
        ? new PlannedDeal(seller.deferred(date, held), buyer, deadline)
        : new PlannedDeal(seller, buyer.deferred(date, held), deadline);
  }

  /** The party that instructs first and is given the ticket. */
  Side first() {
    return seller.legs().size() == 2 ? seller : buyer;
  }

  Side second() {
    return first().equals(seller) ? buyer : seller;
  }

  /** A delay to the deadline makes other content under the same reference. */
  SentOrder order(Side side, @Nullable String ticket, int delaySeconds) {
    Instant due = deadline.plusSeconds(delaySeconds);
    InstructionRequest.Builder request =
        side.equals(seller)
            ? InstructionRequest.deliver(side.reference(), due)
            : InstructionRequest.receive(side.reference(), due);
    side.legs()
        .forEach((asset, shares) -> {
          if (shares.size() == 1) {
            shares.forEach((account, units) -> request.leg(asset, units, account));
          } else {
            request.block(asset, shares);
          }
        });
    return new SentOrder.Instruct(
        request
            .internal(side.internal())
            .ticket(ticket)
            .settlementDate(Objects.toString(side.date(), null))
            .hold(side.held())
            .build());
  }
}
