package org.tidewater.ledger.table;

/** Lays a row's fields out in 64-bit words, in the order in which they are asked for. */
public final class RowLayout {
  /** Where one field is in each row. */
  public record Field(int word, int shift, long mask) {
    long in(long whole) {
      return (whole >>> shift) & mask;
    }
  }

  /** Where a field of four whole words starts. */
  public record Wide(int word) {
    public Field firstWord() {
      return word(0);
    }

    public Field word(int place) {
      return new Field(word + place, 0, -1L);
    }
  }

  private static final int MOMENT_BITS = 48;

  private int words;
  private int bitsLeft;
  private int sideWords;
  private int sideBitsLeft;

  public RowLayout() {}

  /**
   * For a row that may have side fields. Its first bit says whether it has any that is not zero.
   */
  public static RowLayout withSide() {
    RowLayout layout = new RowLayout();
    var _ = layout.flag();
    return layout;
  }

  /** For the fields that follow these, in what is left of the last word too. */
  public RowLayout rest() {
    RowLayout rest = new RowLayout();
    rest.words = words;
    rest.sideWords = sideWords;
    rest.sideBitsLeft = sideBitsLeft;
    rest.bitsLeft = bitsLeft;
    return rest;
  }

  public Field bits(int count) {
    if (count > bitsLeft) {
      words++;
      bitsLeft = Long.SIZE;
    }
    bitsLeft -= count;
    return new Field(words - 1, bitsLeft, -1L >>> (Long.SIZE - count));
  }

  public Field flag() {
    return bits(1);
  }

  public Field word() {
    return bits(Long.SIZE);
  }

  /** For a deadline or a cut-off, which are bounded. */
  public Field moment() {
    return bits(MOMENT_BITS);
  }

  public Wide wide() {
    words += 4;
    bitsLeft = 0;
    return new Wide(words - 4);
  }

  /**
   * For what is zero in a usual row. Side fields lie before the row's first word, and are neither
   * loaded, cleared nor checked until one is set.
   */
  public Field sideBits(int count) {
    if (count > sideBitsLeft) {
      sideWords++;
      sideBitsLeft = Long.SIZE;
    }
    sideBitsLeft -= count;
    return new Field(-sideWords, sideBitsLeft, -1L >>> (Long.SIZE - count));
  }

  public Field sideWord() {
    return sideBits(Long.SIZE);
  }

  public Field sideMoment() {
    return sideBits(MOMENT_BITS);
  }

  public Wide sideWide() {
    sideWords += 4;
    sideBitsLeft = 0;
    return new Wide(-sideWords);
  }

  public int sideWords() {
    return sideWords;
  }

  public int words() {
    return words;
  }
}
