package org.tidewater.ledger.book;

import java.util.function.ObjLongConsumer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/** A leaf account, or a child's omnibus. Groups are only prefixes of paths. */
public final class Account {
  private final int id;
  private final AccountPath path;
  private final Positions positions = new Positions();

  Account(int id, AccountPath path) {
    this.id = id;
    this.path = path;
  }

  /** Names it in this replica's memory only, for {@link Book#account}. */
  public int id() {
    return id;
  }

  public AccountPath path() {
    return path;
  }

  /** The settled balance, including what is locked. */
  public long balance(Asset asset) {
    return positions.balance(asset);
  }

  public long available(Asset asset) {
    return positions.available(asset);
  }

  /** Gives each settled balance but those of zero, in order of asset. */
  public void forEachBalance(ObjLongConsumer<Asset> action) {
    positions.forEachBalance(action);
  }

  /** Notes the link position of the SETTLED that has just changed this omnibus. */
  public void markPosted(Asset asset, long linkPosition) {
    positions.setSince(asset, linkPosition);
  }

  Positions positions() {
    return positions;
  }
}
