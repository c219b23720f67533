package org.tidewater.replica.link;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;
import org.tidewater.replica.wire.Route;

/** One replica's ways to one neighbour, and its part in carrying frames for either leader. */
public final class LinkCarrier {
  /**
   * Detoured frames share connections with Raft, so a neighbour gets only this many frames and
   * messages onto them in each period. More could crowd out heartbeats and unseat the leader.
   */
  private static final int RATION = 16_384;

  private static final int PERIOD_MILLIS = 100;

  private final LedgerName neighbour;
  private final Route route;
  private final int self;
  private final int groupSize;
  private final PeerSender peers;
  private final Clock clock;
  private long periodEndMillis = Long.MIN_VALUE;
  private int rationLeft;

  /** {@code peers} must also deliver what this replica sends to itself. */
  public LinkCarrier(
      LedgerName neighbour, Route route, int self, int groupSize, PeerSender peers, Clock clock) {
    this.neighbour = neighbour;
    this.route = route;
    this.self = self;
    this.groupSize = groupSize;
    this.peers = peers;
    this.clock = clock;
  }

  /** Takes a frame from this ledger's leader across. */
  public void carryOut(int leader, PeerMessage.Outward outward) {
    if (outward.far() < route.replicas()) {
      route.send(outward.far(), new Frame.Detoured(leader, outward.frame()));
    }
  }

  /** Takes a frame that has crossed to this ledger's leader. */
  public void carryIn(int leader, int far, Frame.Detoured detoured) {
    if (spend(detoured.frame())) {
      peers.send(leader, new PeerMessage.Inward(neighbour, far, detoured));
    }
  }

  /** Straight to each of the neighbour's replicas, since a detour needs a leader at each end. */
  public void broadcast(LinkFrame frame) {
    for (int far = 0; far < route.replicas(); far++) {
      route.send(far, frame);
    }
  }

  void send(Path path, LinkFrame frame) {
    if (spend(frame)) {
      peers.send(path.near(), new PeerMessage.Outward(neighbour, path.far(), frame));
    }
  }

  Route direct() {
    return route;
  }

  boolean startsHere(Path path) {
    return path.near() == self;
  }

  List<Path> paths() {
    List<Path> paths = new ArrayList<>();
    for (int near = 0; near < groupSize; near++) {
      for (int far = 0; far < route.replicas(); far++) {
        paths.add(new Path(near, far));
      }
    }
    return paths;
  }

  private boolean spend(LinkFrame frame) {
    long now = clock.monotonicMillis();
    if (now >= periodEndMillis) {
      periodEndMillis = now + PERIOD_MILLIS;
      rationLeft = RATION;
    }
    int cost = 1 + (frame instanceof LinkFrame.Messages batch ? batch.messages().size() : 0);
    boolean affordable = cost <= rationLeft;
    if (affordable) {
      rationLeft -= cost;
    }
    return affordable;
  }
}
