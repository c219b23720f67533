package org.tidewater.replica.rejoin;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.wire.Epoch;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;
import org.tidewater.replica.wire.ReplicaStanding;
import org.tidewater.replica.wire.Route;

/**
 * Keeps out messages from a peer's earlier life, which may acknowledge entries that its disk has
 * since lost. Each incarnation of a peer is given a fresh token, and only the newest token is
 * heard. A late {@link Frame.Hello} from a dead incarnation costs a few more greetings and nothing
 * else.
 *
 * <p>In a group of five a replica can rejoin without a leader or a candidate hearing of it, so the
 * others pass the news on. Whoever hears of a restart begins a new <em>round</em>, and says nothing
 * more to a peer until that peer has answered it. Whoever hears of a new round changes every token
 * and drops the votes and acknowledgements that it holds. So nothing that a lost disk said is
 * counted together with what a peer said after answering its successor.
 */
public final class Sessions implements PeerSender {
  private static final int GREETING_GAP_MILLIS = 100;
  private static final int REMEMBERED_INCARNATIONS = 256;

  public interface Listener {
    ReplicaStanding standing();

    /** This peer may have lost entries since it was last heard. */
    void restarted(int peer, ReplicaStanding standing);

    /** Any peer may have lost what it voted for or acknowledged so far. */
    void recount();

    /** The peer's standing at some moment after it heard of this incarnation and round. */
    void answered(int peer, int round, ReplicaStanding standing);
  }

  private static final class Session {
    Epoch epoch = Epoch.UNKNOWN;
    int tokenGiven;
    int tokenHeld;
    boolean answered;
    long nextGreetingMillis;

    /** The latest round heard of, for each recent incarnation. */
    final SequencedMap<Long, Integer> rounds = new LinkedHashMap<>();

    /** Whether this is news. If late greetings were, each would breed more of them. */
    boolean hear(Epoch heard) {
      epoch = heard;
      if (heard.round() <= rounds.getOrDefault(heard.incarnation(), -1)) {
        return false;
      }
      rounds.putLast(heard.incarnation(), heard.round());
      if (rounds.size() > REMEMBERED_INCARNATIONS) {
        rounds.pollFirstEntry();
      }
      return true;
    }
  }

  private final Route route;
  private final Clock clock;
  private final RandomGenerator random;
  private final Listener listener;
  private final List<Session> sessions;
  private final int self;
  private Epoch epoch = Epoch.UNKNOWN;

  public Sessions(int self, Route route, Clock clock, RandomGenerator random, Listener listener) {
    this.self = self;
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
    begin(new Epoch(random.nextLong(), epoch.round()));
  }

  long incarnation() {
    return epoch.incarnation();
  }

  private void begin(Epoch next) {
    epoch = next;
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

  /** Sends it to its carrier, with the token that its peer expects of this replica. */
  public void sendBy(int carrier, PeerMessage.ForPeer pass) {
    Session session = sessions.get(pass.peer());
    if (session.answered) {
      send(
          carrier,
          new PeerMessage.ForPeer(pass.peer(), session.tokenHeld, pass.last(), pass.head()));
    } else {
      greet(pass.peer());
    }
  }

  /** Asks each peer for its standing, unless it was asked a moment ago. */
  public void greetAll() {
    peers().forEach(this::greet);
  }

  /** Tells each peer of a change in this replica's standing, and asks for its own. */
  public void greetAllAtOnce() {
    peers().forEach(peer -> sendHello(peer, true));
  }

  private IntStream peers() {
    return IntStream.range(0, sessions.size()).filter(peer -> peer != self);
  }

  void greet(int peer) {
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
    boolean restarted = !session.rounds.containsKey(hello.epoch().incarnation());
    boolean recount = session.hear(hello.epoch()) && mayRejoinUnheard();
    if (restarted) {
      session.tokenGiven = random.nextInt();
      listener.restarted(peer, hello.standing());
      if (mayRejoinUnheard()) {
        begin(new Epoch(epoch.incarnation(), epoch.round() + 1));
      }
    }
    if (recount) {
      sessions.forEach(any -> any.tokenGiven = random.nextInt());
      listener.recount();
    }
    session.answered = hello.answering().equals(epoch);
    if (session.answered) {
      session.tokenHeld = hello.token();
      listener.answered(peer, epoch.round(), hello.standing());
    }
    if (recount) {
      peers().forEach(any -> sendHello(any, true));
    } else if (restarted || hello.wantsReply() || !session.answered) {
      sendHello(peer, !session.answered);
    }
  }

  /** One of three must hear from both its peers, so it has one round and needs no recount. */
  private boolean mayRejoinUnheard() {
    return sessions.size() > 3;
  }

  private void sendHello(int peer, boolean wantsReply) {
    Session session = sessions.get(peer);
    route.send(
        peer,
        new Frame.Hello(epoch, session.epoch, session.tokenGiven, wantsReply, listener.standing()));
  }
}
