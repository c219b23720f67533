package org.tidewater.ledger.table;

/**
 * A number of 63 bits that a read goes by, with a parity bit. No peer would see {@linkplain Damage
 * damage} to it before that read had left. It starts at zero.
 */
public final class CheckedNumber {
  public static final long MOST = Long.MAX_VALUE >> 1;

  private long word;

  public long get() {
    return Damage.checkParity(word, "a counter") >> 1;
  }

  public int asInt() {
    return (int) get();
  }

  public void set(long value) {
    word = Damage.withParity(Math.multiplyExact(value, 2), 1);
  }

  public boolean isSet() {
    return get() != 0;
  }

  public void set(boolean flag) {
    set(flag ? 1 : 0);
  }

  /** Returns the sum. */
  public long add(long more) {
    long sum = get() + more;
    set(sum);
    return sum;
  }
}
