package org.tidewater.ledger.rebuild;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.posting.JournalLine;

/** One whole answer to a neighbour that is being rebuilt, which is made a page at a time. */
public final class Deposition {
  /** Every page but the last is full, so that none shows how much else the journal holds. */
  public static final int PAGE_ITEMS = 2_000;

  static final int LINES_A_STEP = 200_000;

  private final Deque<Testimony.Item> items;
  private final JournalSearch search;
  private final Function<JournalLine.Posting, Testimony.Item> itemOf;
  private final Testimony.End end;
  private final List<JournalLine.Posting> found = new ArrayList<>();

  Deposition(
      List<Testimony.Item> items,
      JournalSearch search,
      Function<JournalLine.Posting, Testimony.Item> itemOf,
      Testimony.End end) {
    this.items = new ArrayDeque<>(items);
    this.search = search;
    this.itemOf = itemOf;
    this.end = end;
  }

  /**
   * Reads some of the journal. It touches the disk and not the ledger, so any thread may call it.
   */
  public void read() {
    for (int left = LINES_A_STEP; left > 0 && !hasPage(); left--) {
      search.step(found::add);
    }
  }

  public boolean hasPage() {
    return search.isDone() || items.size() + found.size() > PAGE_ITEMS;
  }

  /** Whether the journal does not go back far enough, so that no page may be given. */
  public boolean isIncomplete() {
    return search.isIncomplete();
  }

  /** On the ledger's thread, once it {@link #hasPage}. */
  public Testimony nextPage() {
    found.forEach(posting -> items.add(itemOf.apply(posting)));
    found.clear();
    List<Testimony.Item> page = new ArrayList<>();
    while (page.size() < PAGE_ITEMS && !items.isEmpty()) {
      page.add(items.remove());
    }
    return new Testimony(page, items.isEmpty() ? end : null);
  }
}
