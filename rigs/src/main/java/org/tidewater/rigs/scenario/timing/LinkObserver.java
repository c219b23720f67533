package org.tidewater.rigs.scenario.timing;

import static java.util.Objects.requireNonNull;
import static org.tidewater.rigs.scenario.timing.BareNetwork.FIRM;
import static org.tidewater.rigs.scenario.timing.BareNetwork.MARKET;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.RecentCredits;
import org.tidewater.ledger.liquidity.Pauses;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;

/**
 * The attacker's seat: the firm's link to its parent in one tree, or the buyer's to its bank. A
 * bank is shown the notes that the custodian carries.
 */
final class LinkObserver implements BareNetwork.Tap {
  private record Credit(HashLock hash, Leg leg, long atMillis) {}

  private record Payment(HashLock hash, Terms terms, long atMillis) {}

  private final Attack attack;
  private final LedgerName parent;
  private final LongSupplier clock;
  private final Map<HashLock, Leg> expected = new HashMap<>();
  private final List<Credit> credits = new ArrayList<>();
  private final Map<HashLock, Payment> payments = new HashMap<>();
  private final Set<HashLock> suspects = new HashSet<>();
  private final Set<HashLock> delayed = new HashSet<>();
  private final Map<HashLock, Runnable> reactions = new HashMap<>();
  private final Map<HashLock, Long> bidMillis = new HashMap<>();
  private final List<Sighting> refunds = new ArrayList<>();
  private final NavigableSet<Long> noteMillis = new TreeSet<>();
  private final Map<Terms, HashLock> firstHashes = new HashMap<>();
  private final Map<HashLock, Long> expectMillis = new HashMap<>();

  /** For each trade, when the firm first sent an EXPECT under the hash of its latest lock. */
  private final Map<HashLock, Long> readyMillis = new HashMap<>();

  private long suspectsSent;

  /** The truth, for scoring: each desk's trade, and its funder if it was short. */
  private final Map<HashLock, @Nullable HashLock> funders = new HashMap<>();

  LinkObserver(Attack attack, Tree tree, LongSupplier clock) {
    this.attack = attack;
    this.parent = tree == Tree.CASH ? BareNetwork.BANK : BareNetwork.CUSTODIAN;
    this.clock = clock;
  }

  /** Names a credit that might fund a desk. The attacker is allowed to rule out all the others. */
  void suspect(HashLock credit) {
    suspects.add(credit);
  }

  void follow(HashLock trade, @Nullable HashLock funder) {
    funders.put(trade, funder);
  }

  /** A trade by name takes another hash once it is matched, so its lock is known by its terms. */
  void know(Terms payment, HashLock first) {
    firstHashes.put(payment, first);
  }

  void whenCredited(HashLock credit, Runnable reaction) {
    reactions.put(credit, reaction);
  }

  @Override
  public long delayMillis(LedgerName from, LedgerName to, Message message) {
    HashLock credit = creditIn(from, to, message);
    long millis =
        credit != null && suspects.contains(credit) ? attack.delayMillis(++suspectsSent) : 0;
    if (millis > 0) {
      delayed.add(credit);
    }
    return millis;
  }

  @Override
  public void delivered(LedgerName from, LedgerName to, Message message) {
    if (from.equals(FIRM) && message instanceof Message.Expect expect) {
      expectMillis.putIfAbsent(expect.hash(), clock.getAsLong());
    }
    HashLock credit = creditIn(from, to, message);
    if (credit != null) {
      credits.add(new Credit(credit, requireNonNull(expected.get(credit)), clock.getAsLong()));
      reactions.getOrDefault(credit, () -> {}).run();
    } else if (message instanceof Message.Note && (from.equals(FIRM) || to.equals(FIRM))) {
      noteMillis.add(clock.getAsLong());
    } else if (from.equals(FIRM) && to.equals(parent)) {
      if (message instanceof Message.Expect expect) {
        expected.put(expect.hash(), expect.terms().leg());
      } else if (message instanceof Message.Lock lock) {
        HashLock hash = firstHashes.getOrDefault(lock.terms(), lock.attempt().hash());
        payments.putIfAbsent(hash, new Payment(hash, lock.terms(), clock.getAsLong()));
        readyMillis.put(hash, expectMillis.getOrDefault(lock.attempt().hash(), clock.getAsLong()));
      }
    } else if (from.equals(MARKET) && message instanceof Message.Lock lock) {
      bidMillis.put(lock.attempt().hash(), clock.getAsLong());
    } else if (to.equals(MARKET) && message instanceof Message.Refunded refund) {
      refunded(refund.attempt().hash());
    }
  }

  private void refunded(HashLock hash) {
    Long sinceMillis = bidMillis.remove(hash);
    if (sinceMillis != null && funders.containsKey(hash)) {
      refunds.add(Sighting.of(clock.getAsLong() - sinceMillis, funders.get(hash) != null));
    }
  }

  /** The bids that failed. Each has one lag, which runs from the bid to its refund. */
  List<Sighting> refunds() {
    return refunds;
  }

  /**
   * The credits that might fund a desk. Each has one lag, which runs to the next note or late lock.
   */
  List<Sighting> echoes() {
    NavigableSet<Long> echoMillis = attack.timesLateLocks() ? lateLockMillis() : noteMillis;
    return credits.stream()
        .filter(credit -> suspects.contains(credit.hash()))
        .map(credit -> {
          Long next = echoMillis.ceiling(credit.atMillis());
          long millis = (next == null ? clock.getAsLong() : next) - credit.atMillis();
          return Sighting.of(millis, funders.containsValue(credit.hash()));
        })
        .toList();
  }

  /** The notes pick them out nearly always, so the attacker is simply told. */
  private NavigableSet<Long> lateLockMillis() {
    return payments.values().stream()
        .filter(payment -> funders.get(payment.hash()) != null)
        .map(Payment::atMillis)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private @Nullable HashLock creditIn(LedgerName from, LedgerName to, Message message) {
    return from.equals(parent)
            && to.equals(FIRM)
            && message instanceof Message.Settled settled
            && settled.direction() == Direction.IN
        ? settled.attempt().hash()
        : null;
  }

  List<Sighting> sightings() {
    return payments.values().stream()
        .filter(payment -> funders.containsKey(payment.hash()))
        .map(this::sighting)
        .toList();
  }

  /** Works out each pause's window as the ledger would, from what crossed the link. */
  private Sighting sighting(Payment payment) {
    Ladder ladder = Ladder.DEFAULT;
    long lastMillis = ladder.expiryMillis(payment.terms().deadline()) - ladder.allowanceMillis();
    RecentCredits recentCredits = new RecentCredits(Salt.NONE);
    List<Sighting.Lag> lags = new ArrayList<>();
    List<HashLock> hashes = new ArrayList<>();
    for (Credit credit : credits) {
      if (credit.atMillis() > payment.atMillis()) {
        break;
      }
      recentCredits.credited(credit.leg(), true, 0, credit.atMillis());
      if (suspects.contains(credit.hash())) {
        long gapMillis = recentCredits.gapMillis(payment.terms().leg(), credit.atMillis());
        hashes.add(credit.hash());
        lags.add(
            new Sighting.Lag(
                payment.atMillis() - credit.atMillis(),
                Pauses.windowMillis(gapMillis, Math.max(0, lastMillis - credit.atMillis())),
                delayed.contains(credit.hash())));
      }
    }
    long timedMillis =
        attack == Attack.EXPECTS
            ? requireNonNull(readyMillis.get(payment.hash()))
            : payment.atMillis();
    Long note = noteMillis.floor(timedMillis);
    return new Sighting(
        lags.reversed(),
        hashes.reversed().indexOf(funders.get(payment.hash())),
        note == null ? 0 : timedMillis - note);
  }
}
