package org.tidewater.server.peer;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Switchover;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.server.config.Address;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.trust.Admissions;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.Operator;
import org.tidewater.server.trust.Passes;
import tools.jackson.core.JacksonException;

/**
 * One host's connections. Each carries length-framed cards and packets one way, from the host that
 * dialled, and receipts and cards the other way. Apart from {@link #listen}, it is used only on its
 * loop, though the loop's {@link EventLoop#socketLoop} carries the connections.
 *
 * <p>A host shows its cards before any packet that it sends after learning them. So whoever counts
 * its vote or its answer already shuts out all that it shuts out.
 */
public final class PeerNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int MAX_UNIDENTIFIED = 1_024;

  /** Each new edition costs a sync on the loop, so a neighbour gets only one in this time. */
  private static final long EDITION_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Children that have never been seen share one dialling in this time. They dial as they start.
   */
  private static final long ABSENTEE_MILLIS = 100;

  /** So many are dialled as any other host is. */
  private static final int FEW_ABSENTEES = 128;

  private final HostId self;
  private final Directory directory;
  private final Passes passes;
  private final Function<HostId, String> settingsDigest;
  private final EventLoop loop;
  private final NodeTls tls;
  private final Map<HostId, Outbound> outbound = new HashMap<>();
  private final Map<HostId, Channel> inbound = new HashMap<>();
  private final Set<HostId> absentees = new HashSet<>();
  private final SequencedSet<Channel> unidentified = new LinkedHashSet<>();

  /** This operator's hosts that have hung up, and have neither come back nor refused a call. */
  private final Set<HostId> missed = new HashSet<>();

  private Consumer<HostId> lost = _ -> {};
  private Consumer<HostId> refused = _ -> {};
  private final Map<String, Long> lastEditionNanos = new HashMap<>();
  private @Nullable Switchover switchover;
  private long refusedConnections;
  private long unsoundCards;

  /**
   * Talks to the directory's hosts and to nobody else.
   *
   * @param settingsDigest of the settings that this host and a peer must share in order to connect
   */
  public PeerNetwork(
      HostId self,
      Directory directory,
      Passes passes,
      Function<HostId, String> settingsDigest,
      EventLoop loop,
      NodeTls tls) {
    this.self = self;
    this.directory = directory;
    this.passes = passes;
    this.settingsDigest = settingsDigest;
    this.loop = loop;
    this.tls = tls;
  }

  /** Hands each packet to {@code receiver}, with the host that its connection proved to be. */
  public void listen(Address address, BiConsumer<HostId, byte[]> receiver) throws IOException {
    loop.executor().submit(this::reachAll).syncUninterruptibly();
    loop.socketLoop().listen(address, channel -> accept(channel, receiver));
  }

  @Override
  public void send(HostId to, byte[] packet) {
    sendAll(to, List.of(packet));
  }

  @Override
  public void sendAll(HostId to, List<byte[]> packets) {
    Outbound connection = connectionTo(to);
    if (connection != null) {
      connection.send(packets);
    }
  }

  @Override
  public void meet(LedgerName parent, Newcomer child) {
    try {
      JoinRequest request = Admissions.request(parent, child);
      Optional<String> clash = directory.clash(request.contact());
      if (clash.isPresent()) {
        LOG.warn("{} cannot reach {}: there is already {}", parent, child.name(), clash.get());
        return;
      }
      directory.add(request);
      LOG.info("{}: {} is a child", parent, child.name());
    } catch (JacksonException | IllegalArgumentException e) {
      LOG.warn("{}: the contact or the card of {} is unsound", parent, child.name());
    }
    reachAll();
  }

  @Override
  public List<Newcomer> admittedBy(LedgerName parent) {
    return directory
        .forgotten()
        .filter(request -> request.parent().equals(parent.value()))
        .map(Admissions::newcomer)
        .toList();
  }

  void keepPass(HostId from, byte[] pass) {
    try {
      passes.keep(from, pass);
    } catch (IOException e) {
      LOG.warn("cannot keep the pass that {} gave: {}", from, e.toString());
    }
  }

  private void honour(Channel channel, byte[] pass) {
    if (!passes.honour(pass)) {
      refused(channel, "it showed a pass that no ledger here gave");
    }
  }

  /** Takes another replica's record of a child, or says why its connection must be closed. */
  @Nullable String takeAdmission(HostId from, byte[] json) {
    JoinRequest request = PublicFiles.readerFor(JoinRequest.class).readValue(json);
    if (request == null) {
      return "an empty admission";
    }
    try {
      if (!directory.isReplicaOf(new LedgerName(request.parent()), from)) {
        return from + " told of another ledger's child";
      }
      var _ = Admissions.newcomer(request);
    } catch (IllegalArgumentException e) {
      return from + " told of an unsound child";
    }
    directory.record(request);
    return null;
  }

  /** Closes each connection that an operator's new edition no longer allows, and passes it on. */
  public void review(Operator operator) {
    for (HostId host : directory.hostsOf(operator.name())) {
      Channel from = inbound.get(host);
      if (from != null && from.isActive() && !tls.speaksFor(from, host)) {
        LOG.info("closed the connection from {}: its certificate no longer counts", host);
        inbound.remove(host);
        if (operator.moveOf(host).isPresent()) {
          // A machine that has been replaced halts when it sees that, and nobody will dial it
          // again.
          Returns.send(from, operator.card());
        }
        var _ = from.close();
      }
      Outbound to = outbound.get(host);
      if (to != null) {
        to.review();
      }
    }
    spreadCards();
  }

  /**
   * A follower has nothing to say to neighbours until it is elected. By then it is too late to
   * dial: a hub would spend seconds on handshakes, with every trade of its branch waiting.
   */
  private void reachAll() {
    spreadCards();
    for (HostId host : directory.hostsToReach()) {
      Outbound connection = connectionTo(host);
      if (connection != null) {
        connection.openAtLeisure();
      }
    }
  }

  private void spreadCards() {
    directory
        .audiences()
        .forEach((host, cards) -> {
          Outbound connection = connectionTo(host);
          if (connection != null) {
            showBack(host, cards, connection.cards());
            connection.show(cards);
          }
        });
  }

  private void showBack(HostId host, Set<Card> cards, Set<Card> shown) {
    Channel from = inbound.get(host);
    for (Card card : cards) {
      if (from != null && from.isWritable() && !shown.contains(card)) {
        Returns.send(from, card);
      }
    }
  }

  private @Nullable Outbound connectionTo(HostId host) {
    Outbound connection = outbound.get(host);
    if (connection == null && !host.equals(self) && directory.operatorOf(host) != null) {
      Hello hello = new Hello(self, host, settingsDigest.apply(host));
      connection = new Outbound(hello, () -> directory.address(host), new Peer(host), loop, tls);
      outbound.put(host, connection);
    }
    return connection;
  }

  /**
   * Tells {@code listener} of each host whose connection to this one closes with none in its place.
   */
  public void onLost(Consumer<HostId> listener) {
    lost = listener;
  }

  /** Tells {@code listener} whenever nothing listens at the address of a host of this operator. */
  public void onRefused(Consumer<HostId> listener) {
    refused = listener;
  }

  private boolean isOwn(HostId host) {
    Operator operator = directory.operatorOf(host);
    return operator != null && operator.name().equals(directory.own().name());
  }

  private void miss(HostId host) {
    lost.accept(host);
    Outbound back = isOwn(host) ? connectionTo(host) : null;
    if (back != null && !loop.executor().isShuttingDown()) {
      missed.add(host);
      back.open();
    }
  }

  /** Has replicas of different rules tell each other of the switch. Call it before listening. */
  public void exchangeStops(Switchover own) {
    switchover = own;
  }

  void takeStops(HostId from, byte[] frame) {
    if (switchover != null) {
      switchover.hear(from, Stops.decode(frame));
    }
  }

  /** Whether a connection to that host is up. */
  public boolean reaches(HostId host) {
    Outbound connection = outbound.get(host);
    return host.equals(self) || (connection != null && connection.isUp());
  }

  /**
   * A host is owed a receipt only when it has something to send. Without this an idle link would
   * look up for ever after its other end had hung.
   */
  public void dial(HostId host) {
    Outbound connection = connectionTo(host);
    if (connection != null && !connection.isLatelyProved()) {
      connection.send(List.of(PacketCodec.encode(List.of())));
    }
  }

  /** The connection on which that host's packets come, if there is one. */
  public @Nullable Channel from(HostId host) {
    return inbound.get(host);
  }

  public long refusedConnections() {
    return refusedConnections;
  }

  private void accept(Channel channel, BiConsumer<HostId, byte[]> receiver) {
    loop.post(() -> awaitGreeting(channel));
    channel
        .pipeline()
        .addLast(new PassSlot(pass -> loop.post(() -> honour(channel, pass))))
        .addLast(ScratchReads.of(channel, tls.accepting()))
        .addLast(new Framer())
        .addLast(OnLoop.of(loop, channel, new Inbound(this, receiver)));
  }

  private void awaitGreeting(Channel channel) {
    // The oldest goes, so that idle strangers cannot keep a neighbour out.
    if (unidentified.size() == MAX_UNIDENTIFIED) {
      var _ = unidentified.removeFirst().close();
    }
    unidentified.add(channel);
    whenClosed(channel, () -> unidentified.remove(channel));
  }

  private void whenClosed(Channel channel, Runnable task) {
    var _ = channel.closeFuture().addListener(_ -> loop.post(task));
  }

  /** Whether a connection may greet like this. */
  boolean isProved(Hello hello, Channel channel) {
    HostId from = hello.from();
    return !from.equals(self) && hello.to().equals(self) && tls.speaksFor(channel, from);
  }

  boolean agreesWith(Hello hello) {
    return hello.isUnderstood()
        && hello.settingsDigest().equals(settingsDigest.apply(hello.from()));
  }

  /** Takes an authenticated connection as the only one from its host. */
  void admit(Hello hello, Channel channel) {
    unidentified.remove(channel);
    missed.remove(hello.from());
    NodeTls.closeAtExpiry(channel);
    Channel earlier = inbound.put(hello.from(), channel);
    if (earlier != null) {
      var _ = earlier.close();
    }
    whenClosed(
        channel,
        () -> {
          if (isCurrent(hello.from(), channel)) {
            miss(hello.from());
          }
        });
    Outbound back = outbound.get(hello.from());
    if (back != null) {
      back.cards().forEach(card -> Returns.send(channel, card));
      back.peerIsBack();
    }
  }

  /** Takes a card, or says why its connection must be closed. */
  @Nullable String take(HostId from, byte[] json) {
    Card card = PublicFiles.readerFor(Card.class).readValue(json);
    if (card == null) {
      return "an empty card";
    }
    Operator sender = requireNonNull(directory.operatorOf(from));
    boolean itsOwn = card.operator().equals(sender.name());
    if (!sender.name().equals(directory.own().name())) {
      if (!itsOwn && !card.operator().equals(directory.own().name())) {
        return from + " showed another operator's card";
      } else if (itsOwn && sender.card().lacksAnyOf(card) && isTooSoon(sender)) {
        return from + " changes its card too often";
      }
    }
    try {
      directory.offer(card);
    } catch (IllegalArgumentException e) {
      if (itsOwn) {
        return from + " showed an unsound card";
      }
      // A neighbour's fault must not part this ledger's replicas.
      if (Long.bitCount(++unsoundCards) == 1) {
        LOG.warn("{} passed on a card of {} that is unsound here", from, card.operator());
      }
    }
    return null;
  }

  private final class Peer implements Outbound.Peer {
    private final HostId host;

    Peer(HostId host) {
      this.host = host;
    }

    @Override
    public @Nullable String take(byte[] card) {
      return PeerNetwork.this.take(host, card);
    }

    @Override
    public long noteAbsent() {
      if (!directory.hasOnlyChildren(host)) {
        return 0;
      }
      absentees.add(host);
      return ABSENTEE_MILLIS * Math.max(0, absentees.size() - FEW_ABSENTEES);
    }

    @Override
    public void notePresent() {
      absentees.remove(host);
    }

    @Override
    public void noteRefusal() {
      missed.remove(host);
      // A machine that crashes closes no connection, and a new process has seen none close.
      if (isOwn(host)) {
        refused.accept(host);
      }
    }

    @Override
    public boolean isMissed() {
      return missed.contains(host);
    }

    @Override
    public Passes passes() {
      return passes;
    }

    @Override
    public Map<LedgerName, Command.Stop> stops() {
      return switchover == null ? Map.of() : switchover.newsFor(host);
    }

    @Override
    public Stream<JoinRequest> admissions() {
      return directory
          .forgotten()
          .filter(request -> directory.isReplicaOf(new LedgerName(request.parent()), host));
    }
  }

  private boolean isTooSoon(Operator neighbour) {
    long now = System.nanoTime();
    Long last = lastEditionNanos.get(neighbour.name());
    boolean tooSoon = last != null && now - last < EDITION_GAP_NANOS;
    if (!tooSoon) {
      lastEditionNanos.put(neighbour.name(), now);
    }
    return tooSoon;
  }

  long nowMillis() {
    return loop.nowMillis();
  }

  boolean isCurrent(HostId from, Channel channel) {
    return channel.equals(inbound.get(from));
  }

  /** Logs ever more rarely, so that a stranger cannot fill the disk. */
  void refused(Channel channel, String reason) {
    if (Long.bitCount(++refusedConnections) == 1) {
      LOG.warn(
          "refused a connection from {}: {} ({} so far)",
          channel.remoteAddress(),
          reason,
          refusedConnections);
    }
  }
}
