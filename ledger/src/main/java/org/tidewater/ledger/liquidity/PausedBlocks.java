package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The paused blocks of the lowest priority. Each has a reservation on only one account, so nothing
 * tells it of a debit to another. Instead a debit has all in its asset looked at again, in turn and
 * at a pace, which takes no memory for their accounts.
 */
final class PausedBlocks {
  /** The next {@code left} blocks after {@code last}, wrapping round, are to be looked at. */
  private record Round(long last, int left) {}

  /** Their slots, by number. */
  private final Map<Asset, NavigableMap<Long, Integer>> byAsset = new TreeMap<>();

  /** Assets take turns, so that debits in one cannot keep another waiting. */
  private final SequencedMap<Asset, Round> rounds = new LinkedHashMap<>();

  void add(Asset asset, long number, int slot) {
    byAsset.computeIfAbsent(asset, _ -> new TreeMap<>()).put(number, slot);
    // It may stand before some that the round has yet to reach.
    rounds.computeIfPresent(asset, (_, round) -> new Round(round.last(), round.left() + 1));
  }

  void remove(Asset asset, long number) {
    NavigableMap<Long, Integer> blocks = byAsset.get(asset);
    if (blocks != null && blocks.remove(number) != null && blocks.isEmpty()) {
      byAsset.remove(asset);
      rounds.remove(asset);
    }
  }

  void debited(Asset asset) {
    NavigableMap<Long, Integer> blocks = byAsset.get(asset);
    if (blocks != null) {
      Round round = rounds.get(asset);
      rounds.put(asset, new Round(round == null ? 0 : round.last(), blocks.size()));
    }
  }

  boolean hasSuspect() {
    return !rounds.isEmpty();
  }

  /** Returns its slot. */
  int takeSuspect() {
    Map.Entry<Asset, Round> first = rounds.pollFirstEntry();
    Round round = first.getValue();
    NavigableMap<Long, Integer> blocks = requireNonNull(byAsset.get(first.getKey()));
    Map.Entry<Long, Integer> next =
        requireNonNullElseGet(blocks.higherEntry(round.last()), blocks::firstEntry);
    if (round.left() > 1) {
      rounds.put(first.getKey(), new Round(next.getKey(), round.left() - 1));
    }
    return next.getValue();
  }

  /** The blocks themselves follow from their claims. */
  void write(ByteWriter out) {
    out.writeList(
        rounds.entrySet(),
        (one, to) -> {
          one.getKey().write(to);
          to.writeLong(one.getValue().last()).writeInt(one.getValue().left());
        });
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      rounds.put(Asset.read(in), new Round(in.readLong(), in.readInt()));
    }
  }
}
