package org.tidewater.api.client;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Wire;

/** A client's connections to one ledger, and its choice of replica. Used on its event loop only. */
final class Session {
  /** Replies on a connection come in order, so calls that wait for different things stay apart. */
  enum Lane {
    WRITES,
    BALANCES,
    LOOKUPS,
    FILES,
    PROBE
  }

  private record Route(int replica, Lane lane, int strand) {}

  /**
   * A replica reads only so much of a connection in a turn, and a lost packet holds up all of it.
   */
  private static final int MOST_STRANDS = 4;

  /** With this much unanswered on each, the next write gets another connection. */
  private static final int FULL_STRAND_BYTES = 128 << 10;

  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How overdue a reply or a heartbeat may be before another replica is asked who leads. */
  private static final Duration QUIET = Duration.ofMillis(150);

  private static final Duration HEARTBEAT_OVERDUE = QUIET.plusMillis(Wire.HEARTBEAT_MILLIS);
  private static final Duration LONGEST_FILE = Duration.ofSeconds(Wire.FILE_RETRY_SECONDS + 5);
  private static final int MAX_PATIENCE_FACTOR = 5;
  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 400;

  private final EventLoop loop;
  private final SslContext tls;
  private final Revocations revocations;
  private final CardWatch cardWatch;
  private final ClientProfile profile;
  private final ClientOptions options;
  private final String basePath;
  private final AsciiString authorization;
  private final Map<Route, Connection> connections = new HashMap<>();
  private final int replicas;
  private final long[] shunnedUntilNanos;
  private final Set<Subscription> subscriptions = new HashSet<>();
  private final Set<Runnable> postponed = new LinkedHashSet<>();

  /** Those that have failed this client, and not answered it since. */
  private final BitSet unreachable = new BitSet();

  private final LeaderProbe leaderProbe = new LeaderProbe(this);
  private final Standby standby;
  private int current;
  private int failuresInARow;
  private boolean closed;

  Session(
      EventLoop loop,
      SslContext tls,
      Revocations revocations,
      ClientProfile profile,
      ClientOptions options) {
    this.revocations = revocations;
    this.loop = loop;
    this.tls = tls;
    this.profile = profile;
    this.options = options;
    this.basePath = Wire.LEDGERS_PATH + profile.ledger() + "/";
    this.authorization = new AsciiString("Bearer " + profile.token());
    this.replicas = profile.addresses().size();
    this.standby = new Standby(this, replicas);
    this.cardWatch = new CardWatch(this, tls, revocations, standby);
    this.shunnedUntilNanos = new long[replicas];
    Arrays.fill(shunnedUntilNanos, nanoTime());
    this.current = options.pinned().orElse(0);
    if (current < 0 || current >= replicas) {
      throw new IllegalArgumentException(
          "the replicas of " + profile.ledger() + " are 0 to " + (replicas - 1));
    }
  }

  EventLoop loop() {
    return loop;
  }

  /** The clock of the loop's timers. It cannot be compared with the system's. */
  long nanoTime() {
    return loop.ticker().nanoTime();
  }

  ClientProfile profile() {
    return profile;
  }

  ClientOptions options() {
    return options;
  }

  int current() {
    return current;
  }

  boolean isClosed() {
    return closed;
  }

  Set<Subscription> subscriptions() {
    return subscriptions;
  }

  /** Closing runs the task at once, since its loop may stop. It must then end its call. */
  void later(Runnable task, long delayMillis) {
    Runnable once =
        new Runnable() {
          @Override
          public void run() {
            if (postponed.remove(this)) {
              task.run();
            }
          }
        };
    postponed.add(once);
    if (closed) {
      loop.execute(once);
    } else {
      var _ = loop.schedule(once, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** A POST if it has a body, and otherwise a GET. */
  FullHttpRequest request(String path, byte @Nullable [] body) {
    return request(current, path, body);
  }

  FullHttpRequest request(int replica, String path, byte @Nullable [] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            body == null ? HttpMethod.GET : HttpMethod.POST,
            basePath + path,
            body == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body));
    request
        .headers()
        .add(HttpHeaderNames.HOST, profile.addresses().get(replica))
        .add(HttpHeaderNames.AUTHORIZATION, authorization)
        .add(HttpHeaderNames.CONNECTION, Wire.HEARTBEAT_HEADER)
        .add(Wire.HEARTBEAT_HEADER, "on");
    if (profile.epoch() != 0) {
      request.headers().add(Wire.EPOCH_HEADER, profile.epoch());
    }
    if (body != null) {
      request.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    return request;
  }

  /** A shared connection to the current replica. */
  Connection connection(Lane lane) {
    return connection(current, lane);
  }

  Connection connection(int replica, Lane lane) {
    Connection best = connection(new Route(replica, lane, 0));
    for (int strand = 1;
        lane == Lane.WRITES && strand < MOST_STRANDS && best.unansweredBytes() >= FULL_STRAND_BYTES;
        strand++) {
      Connection other = connection(new Route(replica, lane, strand));
      best = other.unansweredBytes() < best.unansweredBytes() ? other : best;
    }
    return best;
  }

  private Connection connection(Route route) {
    int replica = route.replica();
    Connection connection = connections.get(route);
    if (connection == null || connection.isClosed()) {
      connection = connect(replica, route.lane() == Lane.FILES);
      connections.put(route, connection);
      if (isWatched(route.lane())) {
        connection.onQuiet(QUIET, () -> probeLeader(replica));
      }
    }
    return connection;
  }

  /** A file takes long by its nature, and is costly to send again. */
  private static boolean isWatched(Lane lane) {
    return lane != Lane.FILES && lane != Lane.PROBE;
  }

  /** A new connection to the current replica, which the caller closes. */
  Connection connect() {
    return connect(current, false);
  }

  /** The same, for a stream that has heartbeats. */
  Connection connectStream() {
    if (mayRoam()) {
      standby.keep();
    }
    int replica = current;
    Connection connection = connect(replica, false);
    connection.onQuiet(HEARTBEAT_OVERDUE, () -> probeLeader(replica));
    return connection;
  }

  Connection connect(int replica, boolean forFiles) {
    Connection spare = standby.take(replica);
    Connection connection = spare == null ? dial(replica) : spare;
    connection.setPatience(failures -> patience(failures, forFiles));
    return connection;
  }

  /** Gives back what {@link #connectStream} gave. A handshake that is under way is not wasted. */
  void hangUp(int replica, Connection connection) {
    if (connection.isOpening()) {
      standby.add(replica, connection);
    } else {
      connection.close(new IOException("no longer needed"));
    }
  }

  Connection dial(int replica) {
    Connection connection = new Connection(loop, revocations, cardWatch.screen(replica));
    connection.connect(tls, ClientProfile.socketAddress(profile.addresses().get(replica)));
    return connection;
  }

  /** Hears that this replica has come to lead. */
  void follow(int leader) {
    if (leader >= 0 && leader < replicas && leader != current && !unreachable.get(leader)) {
      abandon(current, leader);
    }
  }

  private void probeLeader(int silent) {
    if (mayRoam() && !closed) {
      leaderProbe.ask(silent);
    }
  }

  /** Leaves a replica that is still silent for the one that leads, and sends its calls again. */
  void abandon(int silent, int leader) {
    // A follower forwards to a leader that this client cannot reach, and may be merely slow.
    Duration quiet = leader >= 0 && unreachable.get(leader) ? HEARTBEAT_OVERDUE : QUIET;
    List<Connection> waiting =
        connections.entrySet().stream()
            .filter(open -> open.getKey().replica() == silent && isWatched(open.getKey().lane()))
            .map(Map.Entry::getValue)
            .filter(open -> open.isQuietFor(quiet))
            .toList();
    if (waiting.isEmpty() && !quiet.equals(QUIET)) {
      return;
    }
    if (silent == current && leader >= 0 && leader < replicas) {
      moveTo(leader);
    }
    waiting.forEach(open -> open.close(new IOException("it is silent, and does not lead")));
  }

  /** Follows a follower's hint to the leader, which saves forwarding every write. */
  void answered(int replica, HttpHeaders headers) {
    failuresInARow = 0;
    reached(replica);
    int leader = headers.getInt(Wire.LEADER_HEADER, -1);
    if (replica == current
        && leader >= 0
        && leader < replicas
        && headers.getInt(Wire.REPLICA_HEADER, -1) == replica
        && nanoTime() - shunnedUntilNanos[leader] >= 0) {
      moveTo(leader);
    }
  }

  void reached(int replica) {
    unreachable.clear(replica);
  }

  void failed(int replica) {
    unreachable.set(replica);
    shunnedUntilNanos[replica] = nanoTime() + SHUN_NANOS;
    if (replica == current) {
      failuresInARow++;
      moveTo((replica + 1) % replicas);
    }
  }

  /** One that lags still says "frozen" after its ledger has thawed, so a call hears them all. */
  boolean hasMoreReplicasThan(int frozenAnswers) {
    return frozenAnswers < replicas;
  }

  /** Nothing until each replica has been tried once, and then more with each round. */
  long backoffMillis(int failedAttempts) {
    int rounds = options.pinned().isPresent() ? failedAttempts : failedAttempts / replicas;
    return Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS * rounds);
  }

  void close() {
    closed = true;
    List.copyOf(subscriptions).forEach(Subscription::close);
    connections.values().forEach(open -> open.close(new IOException("the client was closed")));
    cardWatch.close();
    standby.close();
    List.copyOf(postponed).forEach(Runnable::run);
  }

  /**
   * Grows while every replica fails, so that a slow ledger is not buried in handshakes. A call
   * counts its own failures too, since others may succeed meanwhile.
   */
  private Duration patience(int ownFailures, boolean forFiles) {
    if (!mayRoam()) {
      return options.timeout();
    }
    int rounds = Math.max(failuresInARow, ownFailures) / replicas;
    // Every replica has seemed silent, as behind a proxy, which gets no heartbeats.
    return forFiles && rounds > 0
        ? LONGEST_FILE
        : options.silence().multipliedBy(Math.min(MAX_PATIENCE_FACTOR, 1 + rounds));
  }

  /** The most that {@link #patience} grows to. */
  Duration longestPatience(boolean forFiles) {
    return patience(MAX_PATIENCE_FACTOR * replicas, forFiles);
  }

  private boolean mayRoam() {
    return options.retries() && options.pinned().isEmpty();
  }

  private void moveTo(int replica) {
    if (options.pinned().isEmpty() && replica != current) {
      current = replica;
      standby.noteMove();
      loop.execute(() -> List.copyOf(subscriptions).forEach(Subscription::followSession));
    }
  }
}
