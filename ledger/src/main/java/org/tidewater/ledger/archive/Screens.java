package org.tidewater.ledger.archive;

import java.util.List;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.index.Screen;
import org.tidewater.protocol.value.HashLock;

/**
 * The archive's indexes at one moment, without their newest keys. Any thread may ask it, and so
 * spare the ledger's own a cache miss for each run.
 */
public final class Screens {
  final Keys keys;
  final List<Screen> each;

  Screens(Keys keys, List<Screen> each) {
    this.keys = keys;
    this.each = each;
  }

  public long keyOf(ClientId client, Reference reference) {
    return keys.ofReference(client, reference);
  }

  public long keyOf(HashLock hash) {
    return keys.ofHash(hash);
  }

  public boolean surelyLack(long key) {
    for (Screen screen : each) {
      if (!screen.surelyLacks(key)) {
        return false;
      }
    }
    return true;
  }
}
