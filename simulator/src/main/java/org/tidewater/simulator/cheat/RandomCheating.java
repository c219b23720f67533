package org.tidewater.simulator.cheat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.oracle.Sent;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;
import org.tidewater.simulator.world.Scheduler;

/** Drives a cheater by chance, using all that it hears and some tickets and secrets that leak. */
public final class RandomCheating {
  private static final int RECENT_LEADS = 6;

  private final Simulation simulation;
  private final Scheduler timeline;
  private final Cheater cheater;
  private final LedgerConfig config;
  private final Dice dice;
  private final Forger forger;
  private final MailForger mail;
  private final int boldnessPercent;
  private final int leakPercent;
  private final Map<HashLock, KnownHash> knownHashes = new HashMap<>();
  private final List<KnownHash> recent = new ArrayList<>();
  private long endMicros;

  public RandomCheating(Simulation simulation, LedgerName ledger, Dice dice) {
    this.simulation = simulation;
    this.timeline = simulation.world().timeline();
    this.cheater = new Cheater(simulation, ledger);
    this.config = simulation.cluster().layout().config(ledger);
    this.dice = dice;
    this.forger = new Forger(timeline, dice);
    this.mail = new MailForger(dice.fork("mail"));
    this.boldnessPercent = dice.unless(Draw.BOLD, 25, dice.between(2, 25));
    this.leakPercent = dice.unless(Draw.BOLD, 40, dice.pick(List.of(0, 10, 40)));
  }

  /**
   * Cheats for this long, aiming also at the deals that have been agreed and not yet instructed.
   */
  public void cheatFor(int millis) {
    endMicros = timeline.micros() + millis * 1_000L;
    cheater.rewrite(this::rewrite);
    simulation.oracle().transcript().listen(this::hear);
    for (Deal deal : simulation.history().deals()) {
      if (!deal.maker().isAccepted() && dice.percent(leakPercent)) {
        deal.maker().whenAccepted(() -> leak(deal.maker()));
      }
    }
    for (int left = dice.between(10, 60); left > 0; left--) {
      timeline.afterMillis(dice.nextInt(millis), this::actAlone);
    }
  }

  private boolean isActive() {
    return timeline.micros() < endMicros;
  }

  private void leak(SimulatedParty maker) {
    KnownHash knownHash = knownHash(maker.hash().orElseThrow());
    simulation.oracle().trust().leak(knownHash.hash());
    simulation.oracle().trust().expose(maker);
    if (maker.order() instanceof Order.Settle order) {
      Stream.of(order.securities(), order.cash())
          .filter(Objects::nonNull)
          .forEach(split ->
              knownHash.learn(
                  new Terms(order.kind(), Scope.NETWORK, split.leg(), order.deadline())));
    }
    maker
        .secret(simulation.cluster().books(maker.ledger()))
        .filter(_ -> dice.nextBoolean())
        .ifPresent(knownHash::learn);
    forgeSoon(knownHash);
  }

  /** Hears its own links, and anything but a tag about a hash that it knows. */
  private void hear(Sent sent) {
    boolean own = sent.from().equals(cheater.name()) || sent.to().equals(cheater.name());
    Optional<HashLock> hash = KnownHash.hashOf(sent.message());
    if (hash.isPresent() && (own || knownHashes.containsKey(hash.get()))) {
      KnownHash knownHash = knownHash(hash.get());
      knownHash.learn(sent.message());
      if (own) {
        knownHash.learnTag(sent.message());
      }
      if (dice.percent(own ? boldnessPercent : boldnessPercent / 2)) {
        forgeSoon(knownHash);
      }
    }
  }

  private List<Message> rewrite(Cheater.Sending sending) {
    Message honest = sending.message();
    if (isActive() && honest instanceof Message.Mail letter) {
      return mail.brazenlyInPlaceOf(letter);
    }
    Optional<HashLock> hash = KnownHash.hashOf(honest);
    if (!isActive() || hash.isEmpty() || !dice.percent(boldnessPercent)) {
      return List.of(honest);
    }
    Message forged =
        honest instanceof Message.Lock lock && dice.nextBoolean()
            ? Forger.redated(lock)
            : forge(knownHash(hash.get()), sending.to());
    List<Message> sent =
        dice.pick(
            List.of(
                List.of(),
                List.of(forged),
                List.of(honest, honest),
                List.of(honest, forged),
                List.of(forged, honest)));
    if (!sent.contains(honest) && dice.nextBoolean()) {
      later(dice.anyScale(10, 15_000), () -> cheater.send(sending.to(), honest));
    }
    simulation.faults().count(FaultKind.FORGED_MESSAGE);
    simulation.world().trace().note(() -> cheater.name() + " REPLACES " + sending + " by " + sent);
    return sent;
  }

  private void actAlone() {
    if (dice.percent(20)) {
      abuseWire(neighbour());
    } else if (recent.isEmpty() || dice.percent(20)) {
      Secret secret = forger.anySecret();
      knownHash(secret.hash()).learn(secret);
      forgeSoon(recent.getLast());
    } else {
      int from = dice.nextBoolean() ? 0 : Math.max(0, recent.size() - RECENT_LEADS);
      forgeSoon(dice.pick(recent.subList(from, recent.size())));
    }
  }

  /** Frames that no link would carry: in another's name, far out of place, or not frames at all. */
  private void abuseWire(LedgerName to) {
    simulation.faults().count(FaultKind.FORGED_MESSAGE);
    LedgerReader victim =
        simulation.cluster().replicas(to).stream().findFirst().map(Replica::inspect).orElse(null);
    if (victim == null || recent.isEmpty()) {
      return;
    }
    Link link = dice.pick(List.copyOf(victim.links().all()));
    List<Message> one = List.of(forger.forge(recent.getLast(), dice.nextBoolean(), tree()));
    byte[] noise = new byte[dice.between(0, 60)];
    dice.nextBytes(noise);
    if (!link.neighbour().equals(cheater.name())) {
      cheater.sendFrame(to, link.neighbour(), new LinkFrame.Messages(0, link.received() + 1, one));
    }
    cheater.sendFrame(
        to, cheater.name(), new LinkFrame.Messages(Long.MAX_VALUE, Long.MAX_VALUE, one));
    cheater.sendFrame(
        to,
        cheater.name(),
        new LinkFrame.Resume(Long.MAX_VALUE, Long.MAX_VALUE, true, LinkFrame.Resume.UNASKED));
    cheater.sendFrame(
        to, cheater.name(), new LinkFrame.Sync(tree(), dice.nextLong(), Scope.NETWORK));
    cheater.sendFrame(to, cheater.name(), new LinkFrame.Synced(dice.nextLong(), Long.MAX_VALUE));
    LinkFrame probe = dice.pick(List.of(LinkFrame.Probe.values()));
    cheater.sendFrame(to, cheater.name(), new Frame.Detoured(dice.nextInt(6), probe));
    cheater.sendPacket(to, noise);
  }

  private void forgeSoon(KnownHash knownHash) {
    LedgerName to = neighbour();
    later(dice.anyScale(1, 300) - 1, () -> cheater.send(to, forge(knownHash, to)));
  }

  private Message forge(KnownHash knownHash, LedgerName to) {
    for (Tree tree : dice.shuffled(List.of(Tree.values()))) {
      Branch branch = config.branch(tree);
      if (branch != null && (to.equals(branch.parent()) || branch.children().contains(to))) {
        return forger.forge(knownHash, to.equals(branch.parent()), tree);
      }
    }
    throw new IllegalArgumentException(to + " is not next to " + cheater.name());
  }

  private KnownHash knownHash(HashLock hash) {
    return knownHashes.computeIfAbsent(
        hash,
        _ -> {
          recent.add(new KnownHash(hash));
          return recent.getLast();
        });
  }

  private LedgerName neighbour() {
    return dice.pick(List.copyOf(config.neighbours()));
  }

  private Tree tree() {
    return dice.pick(List.of(Tree.values()));
  }

  private void later(long millis, Runnable action) {
    timeline.afterMillis(
        millis,
        () -> {
          if (isActive()) {
            action.run();
          }
        });
  }
}
