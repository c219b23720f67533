package org.tidewater.ledger.table;

import java.util.Arrays;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/**
 * A handle on one row, whose subclass names the fields. It may be kept only until the command ends,
 * because a freeze moves the row.
 */
public abstract class Row implements Fields {
  /** Asks for a row that is yet to be filled. */
  protected enum Unfilled {
    ROW
  }

  private final long[] words;
  private final int start;
  private final int slot;
  private final int checksumAt;

  protected Row(Rows<?> rows, int slot) {
    this(rows, slot, rows.fieldWords());
  }

  /** Given the table's width as a constant, the checksum compiles to code with no loop. */
  protected Row(Rows<?> rows, int slot, int fieldWords) {
    this(rows, slot, fieldWords, 0);
  }

  /** For one that overrides {@link #sideWords}. */
  protected Row(Rows<?> rows, int slot, int fieldWords, int sideWords) {
    this.words = rows.pageOf(slot);
    this.start = Rows.startOf(slot, fieldWords + 1, sideWords);
    this.slot = slot;
    this.checksumAt = start + fieldWords;
    Rows.verify(words, start, fieldWords, sideWords, slot);
  }

  /**
   * Adds a row that has no side. Before any other use, {@link #fill} the first field of every word
   * and any others in their order, and then call {@link #filled}.
   */
  protected Row(Rows<?> rows, int fieldWords, Unfilled row) {
    this.slot = rows.take();
    this.words = rows.pageOf(slot);
    this.start = Rows.startOf(slot, fieldWords + 1, 0);
    this.checksumAt = start + fieldWords;
  }

  /** The same for one that is in no table. Its slot is {@link Rows#NONE}, and nothing checks it. */
  protected Row(int fieldWords) {
    this.slot = Rows.NONE;
    this.words = new long[fieldWords + 1];
    this.start = 0;
    this.checksumAt = fieldWords;
  }

  /** Fills every word as another row has it. The width is given again, as a constant. */
  protected final void fillFrom(Row other, int fieldWords) {
    for (int word = 0; word < fieldWords; word++) {
      words[start + word] = other.words[other.start + word];
    }
  }

  protected final void fill(RowLayout.Field field, long value) {
    long bits = (value & field.mask()) << field.shift();
    boolean isFirstInWord = field.mask() << field.shift() < 0;
    words[start + field.word()] = isFirstInWord ? bits : words[start + field.word()] | bits;
  }

  @SuppressWarnings("EnumOrdinal")
  protected final void fill(RowLayout.Field field, Enum<?> value) {
    fill(field, value.ordinal());
  }

  protected final void fill(RowLayout.Wide field, long word0, long word1, long word2, long word3) {
    words[start + field.word()] = word0;
    words[start + field.word() + 1] = word1;
    words[start + field.word() + 2] = word2;
    words[start + field.word() + 3] = word3;
  }

  protected final void fill(RowLayout.Wide field, HashLock hash) {
    fill(field, hash.word0(), hash.word1(), hash.word2(), hash.word3());
  }

  /** The width is given again, as a constant. */
  protected final void filled(int fieldWords) {
    words[checksumAt] = Rows.checksum(words, start, fieldWords, slot);
  }

  /** As its layout has them. */
  protected int sideWords() {
    return 0;
  }

  /** Whether this word is at its side, which holds what an earlier row left there. */
  private boolean lacks(int word) {
    return word < 0 && words[start] >= 0;
  }

  private long word(int word) {
    return lacks(word) ? 0 : words[start + word];
  }

  public final int slot() {
    return slot;
  }

  @Override
  public final long get(RowLayout.Field field) {
    return field.in(word(field.word()));
  }

  @Override
  public final void set(RowLayout.Field field, long value) {
    long others = word(field.word()) & ~(field.mask() << field.shift());
    put(field.word(), others | ((value & field.mask()) << field.shift()));
  }

  private void openSide() {
    Arrays.fill(words, start - sideWords(), start, 0);
    put(0, words[start] | Long.MIN_VALUE);
  }

  private void put(int word, long value) {
    if (lacks(word)) {
      if (value == 0) {
        return;
      }
      openSide();
    }
    words[checksumAt] += Rows.weigh(word, value - words[start + word]);
    words[start + word] = value;
  }

  @Override
  public final boolean is(RowLayout.Field flag) {
    return get(flag) != 0;
  }

  @Override
  public final void set(RowLayout.Field flag, boolean value) {
    set(flag, value ? 1 : 0);
  }

  @Override
  public final <E extends Enum<E>> E get(RowLayout.Field field, E[] constants) {
    return constants[(int) get(field)];
  }

  @SuppressWarnings("EnumOrdinal")
  @Override
  public final void set(RowLayout.Field field, Enum<?> value) {
    set(field, value.ordinal());
  }

  @SuppressWarnings("EnumOrdinal")
  @Override
  public final boolean is(RowLayout.Field field, Enum<?> value) {
    return get(field) == value.ordinal();
  }

  @Override
  public final HashLock getHash(RowLayout.Wide field) {
    int at = field.word();
    return new HashLock(word(at), word(at + 1), word(at + 2), word(at + 3));
  }

  @Override
  public final boolean holds(RowLayout.Wide field, HashLock hash) {
    int at = field.word();
    return word(at) == hash.word0()
        && word(at + 1) == hash.word1()
        && word(at + 2) == hash.word2()
        && word(at + 3) == hash.word3();
  }

  @Override
  public final void set(RowLayout.Wide field, HashLock hash) {
    set(field, hash.word0(), hash.word1(), hash.word2(), hash.word3());
  }

  @Override
  public final Secret getSecret(RowLayout.Wide field) {
    int at = field.word();
    return new Secret(word(at), word(at + 1), word(at + 2), word(at + 3));
  }

  @Override
  public final void set(RowLayout.Wide field, Secret secret) {
    set(field, secret.word0(), secret.word1(), secret.word2(), secret.word3());
  }

  private void set(RowLayout.Wide field, long word0, long word1, long word2, long word3) {
    put(field.word(), word0);
    put(field.word() + 1, word1);
    put(field.word() + 2, word2);
    put(field.word() + 3, word3);
  }
}
