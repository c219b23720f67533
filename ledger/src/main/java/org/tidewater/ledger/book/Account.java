package org.tidewater.ledger.book;

import java.util.function.ObjLongConsumer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteWriter;

/** A handle on a leaf account, or a child's omnibus. Groups are only prefixes of paths. */
public final class Account implements Postable {
  private final Accounts accounts;
  private final int id;

  /** 0 until it is wanted. */
  private int pathHash;

  Account(Accounts accounts, int id) {
    this.accounts = accounts;
    this.id = id;
  }

  @Override
  public int id() {
    accounts.visits++;
    return id;
  }

  /** Decodes it, so it is not for a trade's usual path. */
  public AccountPath path() {
    return accounts.names.path(id);
  }

  @Override
  public void writePath(ByteWriter out) {
    accounts.names.write(id, out);
  }

  @Override
  public int pathHash() {
    if (pathHash == 0) {
      pathHash = accounts.names.hash(id);
    }
    return pathHash;
  }

  /** The settled balance, including what is locked. */
  public long balance(Asset asset) {
    accounts.visits++;
    return accounts.holdings.first(id, Figure.HELD.of(asset));
  }

  public long available(Asset asset) {
    accounts.visits++;
    return accounts.holdings.available(id, asset);
  }

  /** Whether the open legs that have been counted are to bring so much. */
  public boolean expectsAtLeast(Asset asset, long units) {
    return accounts.holdings.isDue(id, Figure.EXPECTED.of(asset), units);
  }

  /** Gives each settled balance but those of zero, in order of asset. */
  public void forEachBalance(ObjLongConsumer<Asset> action) {
    accounts.forEachBalance(id, action);
  }

  /** How many balances are not zero. */
  public int balanceCount() {
    return Figures.assets(accounts.holdings.held(id), Figure.HELD::matches).length;
  }

  /** Notes the link position of the SETTLED that has just changed this omnibus. */
  public void markPosted(Asset asset, long linkPosition) {
    accounts.holdings.setSince(id, asset, linkPosition);
  }

  public DetachedAccount detached(LaterTrails later) {
    long name = accounts.rows.get(id, AccountRows.NAME);
    return new DetachedAccount(
        id(), accounts.names.pageOf(name), name, trailEnd(Trails.Kind.POSTINGS), later);
  }

  /** Where it last appears on a tape. See {@link Trails}. */
  public int trailEnd(Trails.Kind kind) {
    return accounts.trails.last(id, kind);
  }

  @Override
  public int extendPostings(int stretch) {
    return extendTrail(Trails.Kind.POSTINGS, stretch);
  }

  /** Notes that it appears at this place, and returns where it did before. */
  public int extendTrail(Trails.Kind kind, int place) {
    return accounts.trails.advance(id, kind, place);
  }
}
