package org.tidewater.ledger.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.MalformedException;

/** A leg as a decoder finds it. Making its allocations costs far more, so that can be abridged. */
final class Shares {
  /** An account's name, where it lies in the stored bytes. */
  @SuppressWarnings("ArrayRecordComponent") // Names are never compared as records.
  record Name(byte[] bytes, int from, int to) {
    AccountPath account() {
      return new AccountPath(new String(bytes, from, to - from, UTF_8));
    }

    /** How many bytes the two begin with alike, if each ended in a slash. */
    int sharedLength(Name other) {
      int at = Arrays.mismatch(bytes, from, to, other.bytes, other.from, other.to);
      return at < 0 ? to - from + 1 : endsSegment(at) && other.endsSegment(at) ? at + 1 : at;
    }

    private boolean endsSegment(int at) {
      return from + at == to || bytes[from + at] == '/';
    }
  }

  private final Asset asset;
  private final @Nullable Shares earlier;
  private final Name[] names;
  private final long[] units;

  /** {@code earlier} is the order's other leg, if this one may repeat its names. */
  Shares(Asset asset, long count, @Nullable Shares earlier) {
    if (count < 1 || count > Split.MAX_ALLOCATIONS) {
      throw new MalformedException("impossible count: " + count);
    }
    this.asset = asset;
    this.earlier = earlier;
    this.names = new Name[(int) count];
    this.units = new long[(int) count];
  }

  int count() {
    return names.length;
  }

  /** An empty name stands for the one in the same place of the earlier leg. */
  void set(int place, Name name, long amountUnits) {
    names[place] = name;
    units[place] = amountUnits;
  }

  /** {@code earlierSplit} saves checking a repeated name again. */
  Split split(Abridgement abridgement, @Nullable Split earlierSplit) {
    int whole = Math.min(count(), abridgement.allocations());
    Allocation[] shares = new Allocation[Math.min(count(), whole + 1)];
    for (int place = 0; place < whole; place++) {
      AccountPath known =
          earlierSplit != null && isRepeated(place) ? earlierSplit.accountAt(place) : null;
      shares[place] =
          new Allocation(known != null ? known : names[place].account(), new Amount(units[place]));
    }
    if (whole < count()) {
      shares[whole] = restFrom(whole);
    }
    return new Split(asset, List.of(shares));
  }

  private boolean isRepeated(int place) {
    return names[place].from() == names[place].to();
  }

  private Name name(int place) {
    return isRepeated(place) && earlier != null && place < earlier.count()
        ? earlier.names[place]
        : names[place];
  }

  /** Whatever group holds the first account and the one furthest from it holds them all. */
  private Allocation restFrom(int first) {
    Name furthest = name(first);
    int leastShared = Integer.MAX_VALUE;
    long sum = 0;
    for (int place = first; place < count(); place++) {
      sum += units[place];
      int shared = name(0).sharedLength(name(place));
      if (shared < leastShared) {
        leastShared = shared;
        furthest = name(place);
      }
    }
    return new Allocation(furthest.account(), new Amount(sum));
  }
}
