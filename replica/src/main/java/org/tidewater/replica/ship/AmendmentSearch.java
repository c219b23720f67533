package org.tidewater.replica.ship;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.migration.OldAmendments;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.Clock;

/**
 * Once after an upgrade, a leader reads {@link OldAmendments} off the loop and logs them. No entry
 * could, since old postings may be only in the object store.
 */
public final class AmendmentSearch {
  private static final int RETRY_MILLIS = 10_000;
  private static final int FOUND_AN_ENTRY = 200;

  private final Shipper.Owner replica;
  private final Background background;
  private final Clock clock;
  private long dueMillis;

  public AmendmentSearch(Shipper.Owner replica, Background background, Clock clock) {
    this.replica = replica;
    this.background = background;
    this.clock = clock;
  }

  /** Even a group at rest has turns, so it needs no timer. */
  public void step(long nowMillis) {
    LedgerReader books = replica.inspect();
    long untilMillis = books.unrecordedAmendmentsMillis();
    if (untilMillis == 0
        || nowMillis < dueMillis
        || !replica.status().isLeader()
        || !replica.status().isCaughtUp()) {
      return;
    }
    dueMillis = Long.MAX_VALUE;
    Postings postings = books.postings();
    AtomicReference<Optional<List<Command.Amended.Of>>> found =
        new AtomicReference<>(Optional.empty());
    background.executeApart(
        () -> {
          try {
            found.set(Optional.of(OldAmendments.in(postings, untilMillis)));
          } catch (PageLostException | UncheckedIOException _) {
            // The page is being mended, or the store is away. Either has its own alarm.
          }
        },
        () -> requireNonNull(found.get()).ifPresentOrElse(this::log, this::rest));
  }

  private void log(List<Command.Amended.Of> left) {
    int count = Math.min(left.size(), FOUND_AN_ENTRY);
    Command.Amended some = new Command.Amended(left.subList(0, count), count == left.size());
    replica.submit(
        List.of(some),
        () -> replica.status().isLeader(),
        answer -> {
          if (!some.isLast()
              && answer instanceof Answer.Ok<List<Result>>(var results)
              && results.getFirst() instanceof Result.Done) {
            log(left.subList(count, left.size()));
          } else {
            rest();
          }
        });
  }

  /** If the books still ask for it then, it begins again. */
  private void rest() {
    dueMillis = clock.monotonicMillis() + RETRY_MILLIS;
  }
}
