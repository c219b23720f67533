package org.tidewater.replica.rejoin;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Peers;
import org.tidewater.replica.wire.Route;
import org.tidewater.replica.wire.Standing;

/**
 * Keeps out messages from a peer's earlier life, which may acknowledge entries that its disk has
 * since lost. Each incarnation of a peer is given a fresh token, and only the newest token is
 * heard. A late {@link Frame.Hello} from a dead incarnation costs one more exchange and nothing
 * else.
 */
public final class Sessions implements Peers {
  private static final int GREETING_GAP_MILLIS = 100;

  public interface Listener {
    Standing standing();

    /** This peer may have lost entries since it was last heard. */
    void restarted(int peer, Standing standing);

    /** The peer's standing at some moment after it heard of this incarnation. */
    void answered(int peer, Standing standing);
  }

  private static final class Session {
    long incarnation;
    int tokenGiven;
    int tokenHeld;
    boolean answered;
    long nextGreetingMillis;
  }

  private final Route route;
  private final Clock clock;
  private final RandomGenerator random;
  private final Listener listener;
  private final List<Session> sessions;
  private long incarnation;

  public Sessions(Route route, Clock clock, RandomGenerator random, Listener listener) {
    this.route = route;
    this.clock = clock;
    this.random = random;
    this.listener = listener;
    this.sessions = Stream.generate(Session::new).limit(route.replicas()).toList();
    sessions.forEach(session -> session.tokenGiven = random.nextInt());
    renew();
  }

  /** Becomes a new incarnation, so that a leader forgets what it knew of this replica's log. */
  public void renew() {
    incarnation = random.nextLong();
    for (Session session : sessions) {
      session.answered = false;
      session.nextGreetingMillis = 0;
    }
  }

  @Override
  public void send(int peer, PeerMessage message) {
    Session session = sessions.get(peer);
    if (session.answered) {
      route.send(peer, new Frame.Peer(session.tokenHeld, message));
    } else {
      greet(peer);
    }
  }

  /** Asks a peer for its standing, unless it was asked a moment ago. */
  public void greet(int peer) {
    Session session = sessions.get(peer);
    long now = clock.monotonicMillis();
    if (now >= session.nextGreetingMillis) {
      session.nextGreetingMillis = now + GREETING_GAP_MILLIS;
      sendHello(peer, true);
    }
  }

  /** Whether a frame is from the peer's present incarnation. If not, the peer is put right. */
  public boolean admits(int peer, Frame.Peer frame) {
    boolean current = frame.token() == sessions.get(peer).tokenGiven;
    if (!current) {
      greet(peer);
    }
    return current;
  }

  public void receive(int peer, Frame.Hello hello) {
    Session session = sessions.get(peer);
    boolean restarted = hello.incarnation() != session.incarnation;
    if (restarted) {
      session.incarnation = hello.incarnation();
      session.tokenGiven = random.nextInt();
      listener.restarted(peer, hello.standing());
    }
    session.answered = hello.answering() == incarnation;
    if (session.answered) {
      session.tokenHeld = hello.token();
      listener.answered(peer, hello.standing());
    }
    if (restarted || hello.wantsReply() || !session.answered) {
      sendHello(peer, !session.answered);
    }
  }

  private void sendHello(int peer, boolean wantsReply) {
    Session session = sessions.get(peer);
    route.send(
        peer,
        new Frame.Hello(
            incarnation, session.incarnation, session.tokenGiven, wantsReply, listener.standing()));
  }
}
