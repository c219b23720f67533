package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.wire.ByteReader;

/**
 * The finished instructions on an account or a group, newest first, as they were kept at one
 * moment. Any one thread may read it. It reads only the pages that their trails lead to.
 */
public final class FinishedListing {
  /**
   * Which are wanted.
   *
   * @param account null for the whole ledger
   * @param toMillis the first instant after the period in which they finished
   */
  public record Query(@Nullable AccountPath account, long fromMillis, long toMillis) {}

  public record Row(ClientId client, Instruction instruction) {}

  private final Query query;
  private final FrozenTape tape;
  private final long start;
  private final long trailsBegin;
  private final Trails trails;
  private final List<ClientId> clients;
  private final long firstPage;

  /** The pages still to read, counted from the first that is kept. */
  private @Nullable BitSet wanted;

  private final Deque<Row> found = new ArrayDeque<>();

  FinishedListing(
      Query query,
      FrozenTape tape,
      long start,
      long trailsBegin,
      Trails trails,
      List<ClientId> clients) {
    this.query = query;
    this.tape = tape;
    this.start = start;
    this.trailsBegin = trailsBegin;
    this.trails = trails;
    this.clients = clients;
    firstPage = tape.pageOf(start);
  }

  static List<AccountPath> accountsOf(Order order) {
    return switch (order) {
      case Order.Settle settle ->
          Stream.of(settle.securities(), settle.cash())
              .filter(Objects::nonNull)
              .flatMap(leg -> leg.allocations().stream())
              .map(Allocation::account)
              .toList();
      case Order.Move move -> List.of(move.from(), move.to());
      case Order.Issue issue -> List.of(issue.account());
      case Order.Redeem redeem -> List.of(redeem.account());
    };
  }

  /** The sealed pages that it may read. */
  public Extent extent() {
    return new Extent(Series.OUTCOMES, firstPage, tape.pageOf(tape.end()));
  }

  /** Null when there are no more. */
  public @Nullable Row next() {
    if (wanted == null) {
      wanted = firstWanted();
    }
    while (found.isEmpty() && !wanted.isEmpty()) {
      int newest = wanted.length() - 1;
      read(newest, wanted);
      wanted.clear(newest);
    }
    return found.pollLast();
  }

  private BitSet firstWanted() {
    BitSet pages = new BitSet();
    AccountPath top = query.account();
    long everyPageBefore = top == null ? tape.end() : trailsBegin;
    if (everyPageBefore > start) {
      pages.set(0, Math.toIntExact(tape.pageOf(everyPageBefore) - firstPage + 1));
    }
    if (top != null) {
      long last = tape.pageOf(tape.end());
      trails
          .ends(top, Trails.Kind.OUTCOMES)
          .forEach(place -> want(last - OutcomeTrails.pagesBack(last, place), pages));
    }
    return pages;
  }

  private void want(long page, BitSet pages) {
    if (page >= firstPage) {
      pages.set(Math.toIntExact(page - firstPage));
    }
  }

  private void read(int place, BitSet pages) {
    long page = firstPage + place;
    boolean reachedStart = false;
    for (TapeReader records = tape.readPage(page, start); records.hasNext(); ) {
      ByteReader in = records.next();
      StoredOutcome outcome =
          requireNonNull(StoredOutcome.read(in, (_, _, _) -> true, Abridgement.NONE));
      long millis = outcome.instruction().finishedMillis();
      reachedStart |= millis < query.fromMillis();
      if (concerns(outcome.instruction().order())) {
        while (in.remaining() > 0) {
          want(page - Compact.readNumber(in), pages);
        }
        if (millis >= query.fromMillis() && millis < query.toMillis()) {
          found.add(new Row(clients.get(outcome.client()), outcome.instruction()));
        }
      }
    }
    if (reachedStart) {
      pages.clear();
    }
  }

  private boolean concerns(Order order) {
    AccountPath top = query.account();
    return top == null || accountsOf(order).stream().anyMatch(top::contains);
  }
}
