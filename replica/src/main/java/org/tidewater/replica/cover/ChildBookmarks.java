package org.tidewater.replica.cover;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.member.HeldBookmarks;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/**
 * A leader's part in holding its children's bookmarks. It tells its followers of each. A child that
 * runs soon replaces one that is lost, so as a rule only the last before a silence is logged.
 */
public final class ChildBookmarks {
  private static final int SILENCE_MILLIS = 250;

  private record Logging(long index, Runnable then) {}

  private final GroupMember member;
  private final HeldBookmarks held;
  private final Proposer proposer;

  /** When each child last placed one, the longest silent first. */
  private final SequencedMap<LedgerName, Long> unlogged = new LinkedHashMap<>();

  /** The entry would undo any bookmark that was taken meanwhile, so the child must ask again. */
  private final Map<LedgerName, Logging> logging = new TreeMap<>();

  public ChildBookmarks(GroupMember member, Proposer proposer) {
    this.member = member;
    this.held = member.childBookmarks();
    this.proposer = proposer;
  }

  public void receive(
      LedgerName child, LinkFrame.Place place, Consumer<LinkFrame> reply, long nowMillis) {
    Runnable answer = () -> reply.accept(new LinkFrame.Placed(place.nonce(), held.of(child)));
    if (!held.of(child).equals(place.previous()) || place.previous().equals(place.next())) {
      answer.run();
    } else if (logging.containsKey(child)) {
      logging.compute(child, (_, entry) -> new Logging(requireNonNull(entry).index(), answer));
    } else if (!place.logged()) {
      held.hold(child, place.next());
      unlogged.putLast(child, nowMillis);
      member.sendToAll(new PeerMessage.Bookmarked(child, place.next()));
      answer.run();
    } else if (member.ledger().recovery().isServing()) {
      unlogged.remove(child);
      log(Map.of(child, place.next()), answer);
    }
  }

  private void log(Map<LedgerName, Bookmark> byChild, Runnable then) {
    var entry = new Logging(proposer.propose(new Protecting.Bookmarks(byChild)), then);
    byChild.keySet().forEach(child -> logging.put(child, entry));
  }

  /** Returns when more is due. */
  public long step(long nowMillis) {
    for (Iterator<Logging> entries = logging.values().iterator(); entries.hasNext(); ) {
      Logging entry = entries.next();
      if (entry.index() <= member.appliedIndex()) {
        entries.remove();
        entry.then().run();
      }
    }
    if (dueMillis() <= nowMillis) {
      Map<LedgerName, Bookmark> silent = new TreeMap<>();
      while (dueMillis() <= nowMillis) {
        LedgerName child = unlogged.pollFirstEntry().getKey();
        silent.put(child, held.of(child));
      }
      log(silent, () -> {});
    }
    return dueMillis();
  }

  private long dueMillis() {
    return unlogged.isEmpty() || !member.ledger().recovery().isServing()
        ? Long.MAX_VALUE
        : unlogged.firstEntry().getValue() + SILENCE_MILLIS;
  }
}
