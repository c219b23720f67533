package org.tidewater.ledger.rebuild;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.posting.JournalLine;

/** One whole answer to a neighbour that is being rebuilt, which is made a page at a time. */
public final class Deposition {
  /** Every page but the last is full, so that none shows how much else the journal holds. */
  public static final int PAGE_ITEMS = 2_000;

  static final int LINES_A_STEP = 200_000;

  private static final int FIRST_PAGE_ITEMS = 4;

  /** What is not in the journal. It comes first. */
  private final Deque<Testimony.Item> items;

  private final JournalSearch search;
  private final @Nullable Coverage coverage;
  private final Function<JournalLine.Posting, Testimony.Item> itemOf;
  private final Testimony.End end;
  private final Deque<JournalLine.Posting> found = new ArrayDeque<>();
  private int pageItems = PAGE_ITEMS;

  /** With no {@code coverage}, no page says how far the testimony is complete. */
  Deposition(
      List<Testimony.Item> items,
      JournalSearch search,
      @Nullable Coverage coverage,
      Function<JournalLine.Posting, Testimony.Item> itemOf,
      Testimony.End end) {
    this.items = new ArrayDeque<>(items);
    this.search = search;
    this.coverage = coverage;
    this.itemOf = itemOf;
    this.end = end;
  }

  /** The pages then double in size, since the asker's code has yet to be compiled. */
  public void startSmall() {
    pageItems = FIRST_PAGE_ITEMS;
  }

  /**
   * Reads some of the journal. It touches the disk and not the ledger, so any thread may call it.
   */
  public void read() {
    for (int left = LINES_A_STEP; left > 0 && !hasPage(); left--) {
      if (coverage == null || coverage.isReady()) {
        search.step(found::add);
      } else {
        coverage.step();
      }
    }
  }

  public boolean hasPage() {
    return search.isDone() || items.size() + found.size() > pageItems;
  }

  /** Whether the journal does not go back far enough, so that no page may be given. */
  public boolean isIncomplete() {
    return search.isIncomplete();
  }

  /** On the ledger's thread, once it {@link #hasPage}. */
  public Testimony nextPage() {
    List<Testimony.Item> page = new ArrayList<>();
    while (page.size() < pageItems && !items.isEmpty()) {
      page.add(items.remove());
    }
    while (page.size() < pageItems && !found.isEmpty()) {
      JournalLine.Posting posting = found.remove();
      page.add(itemOf.apply(posting));
      if (coverage != null) {
        coverage.noteGiven(posting);
      }
    }
    if (coverage != null) {
      page.add(new Testimony.Through(coverage.through(found.peek())));
    }
    pageItems = Math.min(2 * pageItems, PAGE_ITEMS);
    return new Testimony(page, items.isEmpty() && found.isEmpty() ? end : null);
  }
}
