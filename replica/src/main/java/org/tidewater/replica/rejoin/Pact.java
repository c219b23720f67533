package org.tidewater.replica.rejoin;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerMessage.Terms.Pledge;
import org.tidewater.replica.wire.ReplicaStanding;

/**
 * Lets two replicas of three restart in turn while the third is dead. Once both have been refused
 * at its address, each <em>pledges</em> to work only with the other. Whoever holds a pledge then
 * has every entry that its giver can have acknowledged, so its word alone lets that giver rejoin.
 *
 * <p>A holder may renounce a pledge at any time, and does once the third is heard. Only that frees
 * the giver, so the two never pledge over silence or a closed connection: the third may be the one
 * that survives. {@code model/pact.pml} has the same rules.
 */
public final class Pact {
  private static final int REPEAT_MILLIS = 1_000;

  /** While the third replica is back, and waits for this one to be free. */
  private static final int RETRY_MILLIS = 100;

  /** An operator's word frees it only from a holder that has been silent for so long. */
  private static final int STUCK_MILLIS = 5_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** Its dealings with one peer. */
  private static final class Side {
    /** Nothing listened at its address, and it has said nothing since. */
    boolean gone;

    long heardMillis;
    boolean missesThird;
    long life;
    @Nullable Pledge pledge;
    boolean held;
    int renounced;
    PeerMessage.@Nullable Terms told;
    long dueMillis = NEVER;
  }

  private final int self;
  private final Sessions sessions;
  private final long life;

  /** None in a group of five, which has a majority without a pact. */
  private final List<Side> sides;

  private boolean everNeeded;
  private int pledges;
  private @Nullable Pledge own;
  private int holder = Vote.NOBODY;

  public Pact(int self, int size, Sessions sessions) {
    this.self = self;
    this.sessions = sessions;
    this.life = sessions.incarnation();
    this.sides = Stream.generate(Side::new).limit(size == 3 ? size : 0).toList();
  }

  /** Until then it has nothing to do in a turn. */
  public boolean wasEverNeeded() {
    return everNeeded;
  }

  private int third(int peer) {
    return 3 - self - peer;
  }

  /** Whether this replica must neither hear that peer nor speak to it, but for greetings. */
  public boolean shuns(int peer) {
    return own != null && peer == third(holder);
  }

  /** The peer whose pledge it holds, or {@link Vote#NOBODY}. */
  public int heldPeer() {
    for (int peer = 0; peer < sides.size(); peer++) {
      if (sides.get(peer).held) {
        return peer;
      }
    }
    return Vote.NOBODY;
  }

  public void refused(int peer) {
    if (!sides.isEmpty()) {
      sides.get(peer).gone = true;
      everNeeded = true;
    }
  }

  public void heard(int peer, long nowMillis) {
    if (everNeeded) {
      sides.get(peer).gone = false;
      sides.get(peer).heardMillis = nowMillis;
    }
  }

  /** Its successor has not been told of a pledge that was yet to be taken. */
  public void restarted(int peer) {
    if (!sides.isEmpty()) {
      Side side = sides.get(peer);
      side.pledge = side.held ? side.pledge : null;
      side.told = null;
    }
  }

  /** For a starter, which has acknowledged nothing: the pledge of its last life still binds it. */
  public void inherit(int peer, ReplicaStanding standing, IntPredicate hasHeard) {
    if (own == null && standing.pledgeOf() == self && !sides.isEmpty()) {
      pledge(peer, Position.START, 0);
      sides.get(peer).missesThird = true;
      sides.get(third(peer)).gone = !hasHeard.test(third(peer));
    }
  }

  /**
   * The keeper or an operator has stood in for the holder, at the third replica's start. The
   * referee and the bookmarks then shut the holder's books out.
   */
  public void giveWay(int peer, ReplicaStanding standing, int term) {
    if (shuns(peer) && standing.stoodIn() && standing.term() > term) {
      own = null;
    }
  }

  /** For an operator. Returns false unless the third is back and the holder is silent. */
  public boolean breakOff(long nowMillis) {
    boolean isStuck = isStuck(nowMillis);
    own = isStuck ? null : own;
    return isStuck;
  }

  public boolean isStuck(long nowMillis) {
    return own != null
        && !sides.get(third(holder)).gone
        && sides.get(holder).heardMillis <= nowMillis - STUCK_MILLIS;
  }

  /** That machine will never be heard again, so no starter can take its word. */
  public void replaced(int peer) {
    own = holder == peer ? null : own;
  }

  private void pledge(int peer, Position last, int term) {
    own = new Pledge(++pledges, last, term);
    holder = peer;
    everNeeded = true;
  }

  public void receive(int peer, PeerMessage.Terms terms) {
    if (sides.isEmpty()) {
      return;
    }
    everNeeded = true;
    Side side = sides.get(peer);
    side.missesThird = terms.missesThird();
    if (terms.life() != side.life) {
      side.life = terms.life();
      side.renounced = 0;
      side.pledge = null;
      side.held = false;
    }
    Pledge given = terms.pledge();
    if (given != null && given.number() <= side.renounced) {
      side.told = null; // It has yet to hear.
    } else if (given != null && (side.pledge == null || given.number() > side.pledge.number())) {
      side.pledge = given;
      side.held = false;
    }
    if (own != null
        && peer == holder
        && terms.yourLife() == life
        && terms.renounced() >= own.number()) {
      own = null;
    }
  }

  /** Takes, gives and renounces pledges. */
  public void review(boolean isVoting, Position last, int term) {
    for (int peer = 0; everNeeded && peer < sides.size(); peer++) {
      if (peer == self) {
        continue;
      }
      Side side = sides.get(peer);
      Pledge theirs = side.pledge;
      boolean agreed = side.missesThird && sides.get(third(peer)).gone;
      if (theirs != null && !agreed) {
        side.renounced = theirs.number();
        side.pledge = null;
        side.held = false;
      } else if (theirs != null) {
        side.held |= isVoting && !theirs.last().isAfter(last) && theirs.term() <= term;
      }
      if (own == null && agreed && isVoting && !side.gone) {
        pledge(peer, last, term);
      }
    }
  }

  /** Sends what is due, and returns when more will be. */
  public long step(long nowMillis) {
    long due = NEVER;
    for (int peer = 0; everNeeded && peer < sides.size(); peer++) {
      due = peer == self ? due : Math.min(due, tell(peer, nowMillis));
    }
    return due;
  }

  private long tell(int peer, long nowMillis) {
    Side side = sides.get(peer);
    boolean misses = sides.get(third(peer)).gone;
    Pledge given = holder == peer ? own : null;
    var terms = new PeerMessage.Terms(life, misses, given, side.life, side.renounced);
    if (!terms.equals(side.told) || nowMillis >= side.dueMillis) {
      side.told = terms;
      sessions.send(peer, terms);
      side.dueMillis = NEVER;
      if (misses || given != null) {
        sessions.greet(third(peer)); // Followers say nothing to each other unasked.
        side.dueMillis = nowMillis + (misses ? REPEAT_MILLIS : RETRY_MILLIS);
      }
    }
    return side.dueMillis;
  }
}
