package org.tidewater.replica.cover;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.member.HeldBookmarks;
import org.tidewater.replica.wire.HeldBookmark;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/**
 * A leader's part in holding its children's bookmarks. It answers only once a majority hold what it
 * says. A child that runs soon replaces its own, so as a rule only the last before a silence is
 * logged.
 */
public final class ChildBookmarks {
  private static final int SILENCE_MILLIS = 250;

  private record Logging(long index, Runnable then) {}

  private record Sharing(
      long number, BitSet holders, LinkFrame.Placed answer, Consumer<LinkFrame> reply) {}

  private final GroupMember member;
  private final int term;
  private final HeldBookmarks held;
  private final Proposer proposer;
  private final Untold untold;

  /** When each child last placed one, the longest silent first. */
  private final SequencedMap<LedgerName, Long> unlogged = new LinkedHashMap<>();

  /** The entry would undo any bookmark that was taken meanwhile, so the child must ask again. */
  private final Map<LedgerName, Logging> logging = new TreeMap<>();

  private final Map<LedgerName, Sharing> sharing = new HashMap<>();
  private long shared;

  /** Null once it is over. Until then each child's latest question waits. */
  private @Nullable BookmarkRecall recall;

  private final Map<LedgerName, LongConsumer> early = new TreeMap<>();

  public ChildBookmarks(GroupMember member, Proposer proposer, long nowMillis) {
    this.member = member;
    this.term = member.raft().term();
    this.held = member.childBookmarks();
    this.proposer = proposer;
    this.untold = new Untold(member, held.replicas());
    this.recall = new BookmarkRecall(held, member.self(), term, nowMillis);
  }

  public void receive(
      LedgerName child, LinkFrame.Place place, Consumer<LinkFrame> reply, long nowMillis) {
    if (recall != null) {
      early.put(child, laterMillis -> receive(child, place, reply, laterMillis));
      return;
    }
    Runnable answer =
        () -> share(child, new LinkFrame.Placed(place.nonce(), held.of(child)), reply);
    if (!held.of(child).equals(place.previous()) || place.previous().equals(place.next())) {
      answer.run();
    } else if (logging.containsKey(child)) {
      logging.compute(child, (_, entry) -> new Logging(requireNonNull(entry).index(), answer));
    } else if (!place.logged()) {
      unlogged.putLast(child, nowMillis);
      share(child, new LinkFrame.Placed(place.nonce(), place.next()), reply);
    } else if (member.ledger().recovery().isServing()) {
      unlogged.remove(child);
      log(Map.of(child, place.next()), answer);
    }
  }

  /** Even a mere question waits, since a leader that has been deposed would give an old answer. */
  private void share(LedgerName child, LinkFrame.Placed answer, Consumer<LinkFrame> reply) {
    var news = new HeldBookmark(child, answer.held(), held.loggedOf(child), term, ++shared);
    held.hold(news);
    untold.add(news);
    Sharing last = sharing.get(child);
    // Followers may be slower than the child is to repeat itself.
    boolean isRepeat = last != null && last.answer().equals(answer);
    sharing.put(
        child,
        isRepeat
            ? new Sharing(requireNonNull(last).number(), last.holders(), answer, reply)
            : new Sharing(shared, new BitSet(), answer, reply));
    count(member.self(), child, shared);
  }

  public void receive(int peer, PeerMessage.Holding answer) {
    if (answer.term() != term) {
      return;
    }
    if (answer instanceof PeerMessage.Holds holds) {
      count(peer, holds.child(), holds.number());
    } else if (recall != null && answer instanceof PeerMessage.Recalled recalled) {
      recall.receive(peer, recalled);
    } else if (recall == null && answer instanceof PeerMessage.Forgotten) {
      held.remind(peer);
    }
  }

  private void count(int holder, LedgerName child, long number) {
    Sharing open = sharing.get(child);
    if (open != null && number >= open.number()) {
      open.holders().set(holder);
      if (held.isMajority(open.holders().cardinality())) {
        sharing.remove(child);
        untold.heldBy(open.holders());
        open.reply().accept(open.answer());
      }
    }
  }

  /** What it has gathered may be in no other memory, so it is logged at once. */
  private void endRecall(long nowMillis) {
    recall = null;
    held.endRecall();
    for (HeldBookmark one : held.recalled().held()) {
      if (!held.of(one.child()).equals(held.loggedOf(one.child()))) {
        unlogged.put(one.child(), nowMillis - SILENCE_MILLIS);
      }
    }
    early.values().forEach(question -> question.accept(nowMillis));
    early.clear();
  }

  private void log(Map<LedgerName, Bookmark> byChild, Runnable then) {
    var entry = new Logging(proposer.propose(new Protecting.Bookmarks(byChild)), then);
    byChild.keySet().forEach(child -> logging.put(child, entry));
  }

  /** Sends followers what they should hold. {@code appendMillis} is when an entry is next due. */
  public long tell(long appendMillis, long nowMillis) {
    return untold.tell(!sharing.isEmpty(), appendMillis, nowMillis);
  }

  /** Returns when more is due. */
  public long step(long nowMillis) {
    if (recall != null) {
      if (!recall.isOver(nowMillis)) {
        return recall.ask(nowMillis);
      }
      endRecall(nowMillis);
    }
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
