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

  private int words;
  private int bitsLeft;

  public RowLayout() {}

  /** For the fields that follow so many words of another layout. */
  public RowLayout(int words) {
    this.words = words;
  }

  /** For the fields that follow these, in what is left of the last word too. */
  public RowLayout rest() {
    RowLayout rest = new RowLayout(words);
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
    return bits(48);
  }

  public Wide wide() {
    words += 4;
    bitsLeft = 0;
    return new Wide(words - 4);
  }

  public int words() {
    return words;
  }
}
