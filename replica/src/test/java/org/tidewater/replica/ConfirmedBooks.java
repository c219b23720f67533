package org.tidewater.replica;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.SnapshotSource;

/** Stands in for a replica whose peers confirm its books at once. */
record ConfirmedBooks(Supplier<LedgerImage> image) implements SnapshotSource {
  @Override
  public LedgerImage freeze() {
    return image.get();
  }

  @Override
  public long digest() {
    return 0;
  }

  @Override
  public void askPeers(Consumer<Opinion> done) {
    done.accept(Opinion.CONFIRMED);
  }

  @Override
  public void contradictedAt(Position entry) {
    throw new AssertionError(entry);
  }
}
