package org.tidewater.ledger.table;

/**
 * A number that a read goes by, with its negative beside it. No peer would see {@linkplain Damage
 * damage} to it before that read had left. It starts at zero.
 */
public final class CheckedNumber {
  private long value;
  private long negative;

  public long get() {
    Damage.check(value + negative == 0, "a counter");
    return value;
  }

  public int asInt() {
    return (int) get();
  }

  public void set(long value) {
    this.value = value;
    negative = -value;
  }

  public boolean isSet() {
    return get() != 0;
  }

  public void set(boolean flag) {
    set(flag ? 1 : 0);
  }

  /** Returns the sum. */
  public long add(long more) {
    value = Math.addExact(value, more);
    negative -= more;
    return get();
  }
}
