package org.tidewater.server.statement;

import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Statement;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Turns a journal's postings into what one viewer may see of them. */
public final class StatementViews {
  /** An entry is dated when it is proposed, which is at most some seconds before it is applied. */
  private static final long PROVISIONAL_MILLIS = 60_000;

  /** Always with milliseconds, so that times sort as text. */
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final Subtree viewer;

  public StatementViews(Subtree viewer) {
    this.viewer = viewer;
  }

  /** Whether a period ended so long ago that it is final, once the log's own time has passed it. */
  public static boolean isOver(StatementQuery query, long nowMillis, Consistency consistency) {
    return consistency == Consistency.FRESH && query.toMillis() <= nowMillis - PROVISIONAL_MILLIS;
  }

  /**
   * {@code wholeUntilMillis} is at most the log's time, since only that proves that no earlier
   * posting is to come.
   */
  public static Statement.Heading heading(
      LedgerName ledger,
      StatementQuery query,
      long nowMillis,
      long wholeUntilMillis,
      Consistency consistency,
      @Nullable Long linkPosition) {
    return new Statement.Heading(
        Statement.VERSION,
        ledger.value(),
        query.account() == null ? null : query.account().value(),
        query.asset() == null ? null : query.asset().code(),
        query.fromMillis() == 0 ? null : time(query.fromMillis()),
        time(query.toMillis()),
        !isOver(query, nowMillis, consistency) || query.toMillis() > wholeUntilMillis,
        consistency,
        query.toMillis() == nowMillis ? linkPosition : null);
  }

  public void write(Statement.Heading heading, StatementReader reader, StatementWriter writer)
      throws IOException {
    SortedMap<Asset, Long> opening = reader.balances();
    opening.values().removeIf(units -> units == 0);
    writer.open(heading, balances(opening));
    Set<Asset> shown = new TreeSet<>(opening.keySet());
    for (JournalLine.Posting posting = reader.nextMovement();
        posting != null;
        posting = reader.nextMovement()) {
      shown.add(posting.asset());
      Cause.Origin origin = posting.cause().origin();
      if (origin != null && origin.sharedDepth() == posting.account().depth()) {
        writer.addOfOneAccount(movement(posting));
      } else {
        writer.add(movement(posting));
      }
    }
    SortedMap<Asset, Long> closing = reader.balances();
    closing.keySet().retainAll(shown);
    writer.close(heading, balances(closing));
  }

  private static List<Statement.Balance> balances(Map<Asset, Long> units) {
    return units.entrySet().stream()
        .map(held ->
            new Statement.Balance(
                held.getKey().code(), Decimals.format(held.getKey(), held.getValue())))
        .toList();
  }

  private Statement.Movement movement(JournalLine.Posting posting) {
    Cause cause = posting.cause();
    AccountPath top = viewer.top();
    Cause.Origin origin = cause.origin();
    boolean hidden = top != null && origin != null && origin.sharedDepth() < top.depth();
    Cause.Part part = hidden || origin == null ? null : origin.part();
    return new Statement.Movement(
        time(posting.timeMillis()),
        top == null ? posting.sequence() : null,
        posting.account().value(),
        posting.asset().code(),
        Decimals.format(posting.asset(), posting.amount()),
        Decimals.format(posting.asset(), posting.balance()),
        Json.name(cause.kind()),
        hidden || origin == null ? null : origin.client().value(),
        hidden || origin == null ? null : origin.reference().value(),
        hidden || cause.proof() == null ? null : cause.proof().hash().toString(),
        top != null || cause.parentPosition() == 0 ? null : cause.parentPosition(),
        cause.childPosition() == 0 ? null : cause.childPosition(),
        part == null ? null : Decimals.format(part.security(), part.settledUnits()),
        part == null ? null : Decimals.format(part.security(), part.remainingUnits()));
  }

  private static String time(long millis) {
    return TIME.format(Instant.ofEpochMilli(millis));
  }
}
