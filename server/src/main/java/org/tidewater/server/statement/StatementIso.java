package org.tidewater.server.statement;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Statement;
import org.tidewater.files.iso.Camt054;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.Semt017;
import org.tidewater.files.iso.StatementPage;
import org.tidewater.files.iso.Writer;

/**
 * A statement's securities as a semt.017, or its cash as a camt.054, in as many pages as it takes.
 */
public final class StatementIso implements StatementWriter {
  private static final int MOVEMENTS_A_PAGE = 5_000;
  private static final int CURRENCY_LENGTH = 3;

  private final Writer out;
  private final boolean isOfCash;
  private final Market market;
  private final Instant now;
  private final Function<List<Statement.Movement>, List<StatementPage.Booking>> causes;
  private final List<Statement.Movement> page = new ArrayList<>();
  private Statement.@Nullable Heading heading;
  private int pages;

  /** {@code causes} finds the instructions that made a page's movements. */
  public StatementIso(
      Writer out,
      Statement.Format format,
      Market market,
      Instant now,
      Function<List<Statement.Movement>, List<StatementPage.Booking>> causes) {
    this.out = out;
    this.isOfCash = format == Statement.Format.CAMT054;
    this.market = market;
    this.now = now;
    this.causes = causes;
  }

  @Override
  public void open(Statement.Heading opened, List<Statement.Balance> opening) {
    heading = opened;
  }

  @Override
  public void add(Statement.Movement movement) {
    if ((movement.asset().length() == CURRENCY_LENGTH) == isOfCash) {
      if (page.size() == MOVEMENTS_A_PAGE) {
        writePage(false);
      }
      page.add(movement);
    }
  }

  @Override
  public void close(Statement.Heading closed, List<Statement.Balance> closing) {
    writePage(true);
  }

  private void writePage(boolean isLast) {
    var whole = new StatementPage(requireNonNull(heading), ++pages, isLast, causes.apply(page));
    if (isOfCash) {
      Camt054.write(out, whole, now, market);
    } else {
      Semt017.write(out, whole, market);
    }
    page.clear();
  }
}
