package org.tidewater.ledger.view;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;

/**
 * One page of the locks that make up the locked balances, in order of account and asset.
 *
 * @param next the cursor of the next page, or null on the last
 */
public record Locks(List<Row> rows, @Nullable Place next) {
  /**
   * Stands for the hashes of instructions that the viewer may not see. Their locks on an account
   * are summed by cut-off, so that a cursor needs no hash either.
   */
  public static final HashLock HIDDEN = new HashLock(0, 0, 0, 0);

  /** One attempt's lock on one account. */
  public record Place(AccountPath account, Asset asset, Attempt attempt)
      implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparing(Place::account)
            .thenComparing(Place::asset)
            .thenComparing(Place::attempt);

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  /**
   * One lock.
   *
   * @param dueMillis the rung after which it is overdue
   * @param client absent, as is the reference, for a child's lock or one the viewer may not see
   */
  public record Row(
      Place place,
      Amount amount,
      long dueMillis,
      @Nullable ClientId client,
      @Nullable Reference reference) {}

  /**
   * Asks for a page.
   *
   * @param accounts whose locks to list, which must lie within {@code viewer}
   */
  public record Query(
      Subtree viewer, Subtree accounts, @Nullable Asset asset, @Nullable Place after, int limit) {}
}
