package org.tidewater.harness.exercise;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.history.HistoryEntry.Request;
import org.tidewater.harness.history.HistoryEntry.Submitted;
import org.tidewater.harness.history.SentOrder;

/** Sends orders as a careful client does: again and again, to any replica, until answered. */
final class OrderSender {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

  private OrderSender() {}

  /** Instructs both parties. Returns the ticket, unless the first was refused or never answered. */
  static Optional<String> instruct(PlannedDeal deal, SplittableRandom random)
      throws IOException, InterruptedException {
    Optional<String> ticket = instruct(deal, deal.first(), null, random).map(Receipt::ticket);
    if (ticket.isPresent()) {
      instruct(deal, deal.second(), ticket.get(), random);
    }
    return ticket;
  }

  static Optional<Receipt> instruct(
      PlannedDeal deal, PlannedDeal.Side side, @Nullable String ticket, SplittableRandom random)
      throws IOException, InterruptedException {
    return submit(side.caller(), deal.order(side, ticket, 0), deal.deadline(), random);
  }

  /** One order in ten goes to every replica at once, so that copies race each other. */
  static Optional<Receipt> submit(
      RecordingClient caller, SentOrder order, Instant until, SplittableRandom random)
      throws IOException, InterruptedException {
    try (JobGroup copies = new JobGroup()) {
      if (random.nextInt(10) == 0) {
        caller.replicas().forEach(replica -> copies.start(() -> caller.submit(replica, order)));
      }
      Submitted last = insist(until, () -> caller.submit(caller.anywhere(random), order));
      copies.finish();
      return Optional.ofNullable(last.receipt());
    }
  }

  interface Attempt<R> {
    R make() throws InterruptedException;
  }

  /** Repeats a request while its error says to, and returns the last. */
  static <R extends Request> R insist(Instant until, Attempt<R> attempt)
      throws InterruptedException {
    while (true) {
      R request = attempt.make();
      ApiError error = request.call().error();
      if (error == null || !error.retry() || Instant.now().isAfter(until)) {
        return request;
      }
      Thread.sleep(BETWEEN_TRIES);
    }
  }
}
