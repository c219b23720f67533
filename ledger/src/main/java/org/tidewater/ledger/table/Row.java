package org.tidewater.ledger.table;

import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/**
 * A handle on one row, whose subclass names the fields. It may be kept only until the command ends,
 * because a freeze moves the row.
 */
public abstract class Row implements Fields {
  private final long[] words;
  private final int start;
  private final int slot;
  private final int checksumAt;

  protected Row(Rows<?> rows, int slot) {
    this(rows, slot, rows.fieldWords());
  }

  /** Given the table's width as a constant, the checksum compiles to code with no loop. */
  protected Row(Rows<?> rows, int slot, int fieldWords) {
    this.words = rows.pageOf(slot);
    this.start = Rows.startOf(slot, fieldWords + 1);
    this.slot = slot;
    this.checksumAt = start + fieldWords;
    Rows.verify(words, start, fieldWords, slot);
  }

  public final int slot() {
    return slot;
  }

  @Override
  public final long get(RowLayout.Field field) {
    return field.in(words[start + field.word()]);
  }

  @Override
  public final void set(RowLayout.Field field, long value) {
    long others = words[start + field.word()] & ~(field.mask() << field.shift());
    put(field.word(), others | ((value & field.mask()) << field.shift()));
  }

  private void put(int word, long value) {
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
    int at = start + field.word();
    return new HashLock(words[at], words[at + 1], words[at + 2], words[at + 3]);
  }

  @Override
  public final boolean holds(RowLayout.Wide field, HashLock hash) {
    int at = start + field.word();
    return words[at] == hash.word0()
        && words[at + 1] == hash.word1()
        && words[at + 2] == hash.word2()
        && words[at + 3] == hash.word3();
  }

  @Override
  public final void set(RowLayout.Wide field, HashLock hash) {
    set(field, hash.word0(), hash.word1(), hash.word2(), hash.word3());
  }

  @Override
  public final Secret getSecret(RowLayout.Wide field) {
    int at = start + field.word();
    return new Secret(words[at], words[at + 1], words[at + 2], words[at + 3]);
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
