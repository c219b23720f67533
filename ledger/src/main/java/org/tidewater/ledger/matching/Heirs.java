package org.tidewater.ledger.matching;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.tidewater.ledger.section.Section;

/** The ages of allegements that have been amended, until their next versions are offered. */
final class Heirs {
  /** More than wait in a channel. A next version may never come, so the oldest make way. */
  private static final int MOST = 4_096;

  private static final int HEIR_BYTES = 112;

  private record Heir(int pair, long firstWord) {}

  private final SequencedMap<Heir, Long> ages = new LinkedHashMap<>();

  void expect(Listing amended, long firstWord) {
    ages.putLast(new Heir(amended.pair(), firstWord), amended.age());
    if (ages.size() > MOST) {
      ages.pollFirstEntry();
    }
  }

  /** For a new allegement. */
  void giveAgeTo(Listing theirs) {
    Long age = ages.remove(new Heir(theirs.pair(), theirs.hash().word0()));
    if (age != null) {
      theirs.setAge(age);
    }
  }

  long heapBytes() {
    return (long) HEIR_BYTES * ages.size();
  }

  Section section() {
    return Section.flat(
        "heirs",
        out ->
            out.writeList(
                ages.entrySet(),
                (one, to) ->
                    to.writeInt(one.getKey().pair)
                        .writeLong(one.getKey().firstWord)
                        .writeLong(one.getValue())),
        in -> {
          for (int left = in.readCount(); left > 0; left--) {
            ages.put(new Heir(in.readInt(), in.readLong()), in.readLong());
          }
        });
  }
}
