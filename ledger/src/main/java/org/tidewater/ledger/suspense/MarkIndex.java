package org.tidewater.ledger.suspense;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.seal.PartKey;
import org.tidewater.protocol.value.HashLock;

/**
 * Finds settlements by either part of the {@link Mark} that this ledger left in their secrets, or
 * by the code that it left with their locks.
 */
public final class MarkIndex {
  private static final HashLock LEAST = new HashLock(0, 0, 0, 0);

  /** A reference is filed as its complement, so that it equals no version. */
  private record Key(long bits, boolean isFiled, HashLock hash) {}

  private final Context context;
  private final NavigableSet<Key> keys =
      new TreeSet<>(
          Comparator.comparingLong(Key::bits).thenComparing(Key::isFiled).thenComparing(Key::hash));

  MarkIndex(Context context) {
    this.context = context;
  }

  void add(Settlement leg, int payer) {
    keys.addAll(keysOf(leg));
    if (payer != HolderCode.OWN) {
      keys.add(new Key(bitsOf(payer), true, leg.attempt().hash()));
    }
  }

  void remove(Settlement leg, int payer) {
    keysOf(leg).forEach(keys::remove);
    keys.remove(new Key(bitsOf(payer), true, leg.attempt().hash()));
  }

  /** Above every version. */
  private static long bitsOf(int payer) {
    return (1L << 60) | Integer.toUnsignedLong(payer);
  }

  public Stream<HashLock> paidBy(int payer) {
    return under(bitsOf(payer));
  }

  /** Its version is right at any ledger, and its reference only at its owner's. */
  public Mark markIn(Settlement leg) {
    HashLock ticket = context.hasher().hash(Mark.stem(leg.secret()));
    return context.seals().hide(Mark.in(leg.secret(), ticket, !leg.isTakers()), ticket);
  }

  private List<Key> keysOf(Settlement leg) {
    Mark mark = markIn(leg);
    HashLock hash = leg.attempt().hash();
    Key version = new Key(mark.version(), true, hash);
    Key reference = new Key(~mark.reference(), true, hash);
    if (!PartKey.mayBeOfAPart(leg.secret())) {
      return List.of(version, reference);
    }
    HashLock veil = PartKey.veilIn(leg.secret());
    Mark ofPart = context.seals().hide(Mark.in(leg.secret(), veil, !leg.isTakers()), veil);
    return List.of(version, reference, new Key(~ofPart.reference(), true, hash));
  }

  public Stream<HashLock> withVersionOf(Mark mark) {
    return under(mark.version());
  }

  public Stream<HashLock> withReferenceOf(Mark mark) {
    return under(~mark.reference());
  }

  private Stream<HashLock> under(long bits) {
    return keys.subSet(new Key(bits, false, LEAST), new Key(bits + 1, false, LEAST)).stream()
        .map(Key::hash);
  }
}
