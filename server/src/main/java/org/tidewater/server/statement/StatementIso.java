package org.tidewater.server.statement;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Statement;
import org.tidewater.files.iso.Camt054;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.Semt017;
import org.tidewater.files.iso.StatementPage;
import org.tidewater.files.iso.StatementPage.Shares;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.posting.StatementReader;

/**
 * A statement's securities as a semt.017, or its cash as a camt.054, in as many pages as it takes.
 */
public final class StatementIso implements StatementWriter {
  /** Finds the instructions behind movements. */
  public interface Causes {
    /** Of the first few, and at least one. It stops once it has found this many shares. */
    List<Shares> ofFirst(List<Statement.Movement> movements, int enough);
  }

  /** One side of a settlement, in one account. */
  private record Side(
      String account, @Nullable String client, @Nullable String reference, @Nullable String hash) {
    Side(Statement.Movement one) {
      this(one.account(), one.client(), one.reference(), one.hash());
    }
  }

  private static final int MOVEMENTS_A_PAGE = 5_000;

  /** One debit of cash may pay for a thousand shares of a block. */
  private static final int SHARES_A_PAGE = 2 * MOVEMENTS_A_PAGE;

  private static final int CURRENCY_LENGTH = 3;

  private final Writer out;
  private final boolean isOfCash;
  private final Market market;
  private final Instant now;
  private final Causes causes;
  private final MovementCounts counts;

  /** Up to two pages, since a trade's cash may be booked after its securities. */
  private final List<Statement.Movement> waiting = new ArrayList<>();

  private final SequencedMap<Side, Statement.Movement> latestCash = new LinkedHashMap<>();
  private Statement.@Nullable Heading heading;
  private int pages;

  /** {@code reader} must give the same movements as those that are then added. */
  public StatementIso(
      Writer out,
      Statement.Format format,
      Market market,
      Instant now,
      Causes causes,
      Supplier<StatementReader> reader) {
    this.out = out;
    this.isOfCash = format == Statement.Format.CAMT054;
    this.market = market;
    this.now = now;
    this.causes = causes;
    this.counts = isOfCash ? new MovementCounts() : MovementCounts.ofSecurities(reader.get());
  }

  @Override
  public void open(Statement.Heading opened, List<Statement.Balance> opening) {
    heading = opened;
  }

  @Override
  public void add(Statement.Movement movement) {
    if (isCash(movement) == isOfCash) {
      waiting.add(movement);
      if (waiting.size() > 2 * MOVEMENTS_A_PAGE) {
        writePage(false);
      }
    }
  }

  private static boolean isCash(Statement.Movement movement) {
    return movement.asset().length() == CURRENCY_LENGTH;
  }

  /** In a block, one account's cash may pay for the securities of others. */
  @Override
  public void addOfOneAccount(Statement.Movement movement) {
    add(movement);
    if (!isOfCash && isCash(movement) && movement.kind().equals("trade")) {
      latestCash.put(new Side(movement), movement);
      if (latestCash.size() > 3 * MOVEMENTS_A_PAGE) {
        latestCash.pollFirstEntry();
      }
    }
  }

  @Override
  public void close(Statement.Heading closed, List<Statement.Balance> closing) {
    do {
      writePage(true);
    } while (!waiting.isEmpty());
  }

  private void writePage(boolean hasAll) {
    List<Statement.Movement> most = waiting.subList(0, Math.min(waiting.size(), MOVEMENTS_A_PAGE));
    List<StatementPage.Booking> bookings = new ArrayList<>();
    for (Shares shares : causes.ofFirst(most, SHARES_A_PAGE)) {
      Statement.Movement one = waiting.get(bookings.size());
      MovementCounts.Place place = counts.take(one.account(), one.asset());
      bookings.add(
          new StatementPage.Booking(
              one, shares, latestCash.remove(new Side(one)), place.isFirst(), place.isLast()));
    }
    waiting.subList(0, bookings.size()).clear();
    var page =
        new StatementPage(requireNonNull(heading), ++pages, hasAll && waiting.isEmpty(), bookings);
    if (isOfCash) {
      Camt054.write(out, page, now);
    } else {
      Semt017.write(out, page, market);
    }
  }
}
