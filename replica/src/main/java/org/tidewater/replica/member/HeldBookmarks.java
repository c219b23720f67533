package org.tidewater.replica.member;

import java.util.HashMap;
import java.util.Map;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.protocol.value.LedgerName;

/** The children's bookmarks that one replica knows of, in its books or only in its memory. */
public final class HeldBookmarks {
  /** It counts until the log has another than {@code logged}, which is then the later. */
  private record Unlogged(Bookmark bookmark, Bookmark logged) {}

  private final AppliedLog log;
  private final Map<LedgerName, Unlogged> latest = new HashMap<>();

  HeldBookmarks(AppliedLog log) {
    this.log = log;
  }

  public void hold(LedgerName child, Bookmark bookmark) {
    latest.put(child, new Unlogged(bookmark, loggedOf(child)));
  }

  public Bookmark of(LedgerName child) {
    Unlogged last = latest.get(child);
    Bookmark logged = loggedOf(child);
    return (last != null && last.logged().equals(logged)) ? last.bookmark() : logged;
  }

  private Bookmark loggedOf(LedgerName child) {
    return log.ledger().recovery().protection().bookmarkOf(child);
  }
}
