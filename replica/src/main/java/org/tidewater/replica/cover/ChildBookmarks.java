package org.tidewater.replica.cover;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's part in holding its children's bookmarks. A child that runs soon replaces one that is
 * lost, so only the last before a silence is logged.
 */
public final class ChildBookmarks {
  private static final int SILENCE_MILLIS = 250;

  private record Heard(Bookmark bookmark, long millis) {}

  private final Recovery recovery;
  private final Proposer proposer;
  private final Map<LedgerName, Bookmark> latest = new HashMap<>();

  /** The longest silent come first. */
  private final SequencedMap<LedgerName, Heard> unlogged = new LinkedHashMap<>();

  public ChildBookmarks(Recovery recovery, Proposer proposer) {
    this.recovery = recovery;
    this.proposer = proposer;
  }

  public LinkFrame.Placed answer(LedgerName child, LinkFrame.Place place, long nowMillis) {
    Bookmark held = latest.getOrDefault(child, recovery.protection().bookmarkOf(child));
    if (held.equals(place.previous()) && !held.equals(place.next())) {
      held = place.next();
      latest.put(child, held);
      unlogged.putLast(child, new Heard(held, nowMillis));
    }
    return new LinkFrame.Placed(place.nonce(), held);
  }

  /** Returns when more is due. */
  public long step(long nowMillis) {
    if (dueMillis() <= nowMillis) {
      Map<LedgerName, Bookmark> silent = new TreeMap<>();
      while (dueMillis() <= nowMillis) {
        Map.Entry<LedgerName, Heard> first = unlogged.pollFirstEntry();
        silent.put(first.getKey(), first.getValue().bookmark());
      }
      proposer.propose(new Protecting.Bookmarks(silent));
    }
    return dueMillis();
  }

  private long dueMillis() {
    return unlogged.isEmpty() || !recovery.isServing()
        ? Long.MAX_VALUE
        : unlogged.firstEntry().getValue().millis() + SILENCE_MILLIS;
  }
}
