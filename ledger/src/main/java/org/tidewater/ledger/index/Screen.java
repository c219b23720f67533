package org.tidewater.ledger.index;

/** An index's runs at one moment, which is all of it but its newest keys. Any thread may ask it. */
public final class Screen {
  static final Screen EMPTY = new Screen(new Run[0]);

  /** Of every level, newest first. */
  final Run[] runs;

  Screen(Run[] runs) {
    this.runs = runs;
  }

  /** False if it cannot tell without the disk. */
  public boolean surelyLacks(long digest) {
    long key = SortedKeys.keyOf(digest);
    long bits = RunPage.bitsOf(key);
    for (Run run : runs) {
      if (!run.surelyLacks(key, bits)) {
        return false;
      }
    }
    return true;
  }
}
