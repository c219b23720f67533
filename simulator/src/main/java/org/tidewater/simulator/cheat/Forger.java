package org.tidewater.simulator.cheat;

import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Scheduler;

/** Builds any message at all. Most are nearly right, because those get furthest. */
final class Forger {
  /** A forged deadline that is admitted at all must pass soon, or the run could never end. */
  private static final int LONGEST_MILLIS = 15_000;

  private static final List<Long> ABSURD_TIMES = List.of(0L, 1L << 47);

  private final Scheduler timeline;
  private final Dice dice;

  Forger(Scheduler timeline, Dice dice) {
    this.timeline = timeline;
    this.dice = dice;
  }

  /** Usually a message that could go that way on a link in that tree. */
  Message forge(KnownHash knownHash, boolean upward, Tree usualTree) {
    Tree tree = dice.percent(5) ? usualTree.other() : usualTree;
    Attempt attempt = new Attempt(knownHash.hash(), cutoff(knownHash));
    if (dice.percent(5)) {
      return dice.pick(
          List.of(
              new Message.Wanted(knownHash.hash()),
              new Message.Unwanted(knownHash.hash()),
              new Message.Matched(attempt, tag(knownHash)),
              new Message.Decided(attempt, secret(knownHash)),
              new Message.Watermark(attempt.cutoff())));
    }
    return upward != dice.percent(5)
        ? up(knownHash, tree, attempt)
        : down(knownHash, tree, attempt);
  }

  /** The same lock under the next cut-off down, which tests all that must compare them. */
  static Message.Lock redated(Message.Lock lock) {
    Cutoff cutoff = new Cutoff(Math.max(0, lock.attempt().cutoff().epochMillis() - 1));
    return new Message.Lock(new Attempt(lock.attempt().hash(), cutoff), lock.terms(), lock.tag());
  }

  Secret anySecret() {
    return new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
  }

  private Message up(KnownHash knownHash, Tree tree, Attempt attempt) {
    Terms terms = terms(knownHash, tree);
    boolean tagged =
        terms.kind() == Kind.TRADE && !terms.scope().isInternal() && dice.nextBoolean();
    Tag tag = tagged ? tag(knownHash) : Tag.NONE;
    return switch (dice.nextInt(8)) {
      case 0, 1 ->
          new Message.Expect(knownHash.hash(), terms, tree == Tree.SECURITIES ? tag : Tag.NONE);
      case 2, 3 -> new Message.Lock(attempt, terms, tag);
      case 4, 5 -> new Message.Claim(tree, attempt, secret(knownHash));
      case 6 -> new Message.Withdraw(tree, knownHash.hash());
      default -> new Message.Decline(tree, attempt);
    };
  }

  private Message down(KnownHash knownHash, Tree tree, Attempt attempt) {
    Direction direction = dice.pick(List.of(Direction.values()));
    return switch (dice.nextInt(5)) {
      case 0 -> new Message.Ready(attempt);
      case 1 -> new Message.Locked(tree, attempt);
      case 2 -> new Message.Settled(tree, attempt, direction, secret(knownHash), amount());
      case 3 -> new Message.Refunded(tree, attempt, direction);
      default -> new Message.Gone(tree, knownHash.hash());
    };
  }

  private Terms terms(KnownHash knownHash, Tree tree) {
    List<Terms> known = knownHash.terms(tree);
    Terms made =
        new Terms(
            dice.pick(List.of(Kind.values())),
            dice.percent(80) ? Scope.NETWORK : Scope.internal(dice.between(0, Scope.MAX_STEPS)),
            new Leg(tree == Tree.SECURITIES ? SHARES : CASH, amount()),
            new Deadline(time()));
    if (known.isEmpty()) {
      knownHash.learn(made);
      return made;
    }
    Terms real = dice.pick(known);
    return switch (dice.nextInt(12)) {
      case 0 -> new Terms(made.kind(), real.scope(), real.leg(), real.deadline());
      case 1 -> new Terms(real.kind(), made.scope(), real.leg(), real.deadline());
      case 2 -> new Terms(real.kind(), real.scope(), made.leg(), real.deadline());
      case 3 -> new Terms(real.kind(), real.scope(), real.leg(), made.deadline());
      default -> real;
    };
  }

  private Cutoff cutoff(KnownHash knownHash) {
    return knownHash.cutoff().filter(_ -> dice.percent(85)).orElseGet(() -> new Cutoff(time()));
  }

  private Secret secret(KnownHash knownHash) {
    return knownHash.secret().filter(_ -> dice.percent(85)).orElseGet(this::anySecret);
  }

  /** Mostly one that it has seen or used, so that its own bids and EXPECTs agree. */
  private Tag tag(KnownHash knownHash) {
    if (!knownHash.tag().isPresent() || dice.percent(15)) {
      knownHash.learn(new Tag(dice.nextLong() | 1));
    }
    return knownHash.tag();
  }

  private Amount amount() {
    return new Amount(dice.percent(15) ? Long.MAX_VALUE : dice.anyScale(1, 10_000_000_000L));
  }

  private long time() {
    return dice.percent(10)
        ? dice.pick(ABSURD_TIMES)
        : timeline.wallMillis() + dice.between(-1_000, LONGEST_MILLIS);
  }
}
