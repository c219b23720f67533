package org.tidewater.ledger.rulebook;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;

/** The depository's instruments, in order of ISIN. It never changes, so any thread may read it. */
public final class InstrumentList {
  public static final InstrumentList NONE = new InstrumentList(new long[0], false);
  public static final int LIMIT = 200_000;

  private final long[] bits;
  private final boolean isWhole;

  private InstrumentList(long[] bits, boolean isWhole) {
    this.bits = bits;
    this.isWhole = isWhole;
  }

  /** False until the depository has listed something. Any ISIN then passes, in whole units. */
  public boolean isWhole() {
    return isWhole;
  }

  /** The same at every replica that has this list. */
  public int checksum() {
    return 31 * Arrays.hashCode(bits) + Boolean.hashCode(isWhole);
  }

  public int size() {
    return bits.length;
  }

  public @Nullable Instrument find(Asset isin) {
    int place = placeOf(isin);
    return place < 0 ? null : Instrument.ofBits(bits[place]);
  }

  /** With the decimals that it is listed with, if it is. */
  public Asset resolve(Asset code) {
    Instrument listed = find(code);
    return listed == null ? code : listed.asset();
  }

  public boolean isFaceAmount(String isin) {
    Instrument listed = find(Asset.of(isin));
    return listed != null && listed.isFaceAmount();
  }

  /** Those that follow an ISIN, or all. */
  public Stream<Instrument> after(@Nullable Asset isin) {
    int place = isin == null ? -1 : placeOf(isin);
    return Arrays.stream(bits, place < 0 ? -place - 1 : place + 1, bits.length)
        .mapToObj(Instrument::ofBits);
  }

  /** As {@link Arrays#binarySearch(long[], long)} gives it. */
  private int placeOf(Asset isin) {
    int low = 0;
    int high = bits.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long stem = Instrument.ofBits(bits[middle]).asset().stem();
      if (stem == isin.stem()) {
        return middle;
      } else if (stem < isin.stem()) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  public InstrumentList with(List<Bulletin.Listed> lists) {
    Map<Long, Instrument> more = new TreeMap<>();
    lists.forEach(list -> list.instruments().forEach(one -> more.put(one.asset().stem(), one)));
    long[] merged = new long[bits.length + more.size()];
    int size = 0;
    int from = 0;
    for (Instrument one : more.values()) {
      int place = placeOf(one.asset());
      int until = place < 0 ? -place - 1 : place;
      System.arraycopy(bits, from, merged, size, until - from);
      size += until - from;
      merged[size++] = one.toBits();
      from = place < 0 ? until : until + 1;
    }
    System.arraycopy(bits, from, merged, size, bits.length - from);
    return new InstrumentList(
        Arrays.copyOf(merged, size + bits.length - from),
        isWhole || lists.stream().anyMatch(Bulletin.Listed::isLast));
  }
}
