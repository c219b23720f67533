package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An account's or a group's movements in a period. It may be too long to hold, and its fields are
 * sent in this order, so it can be read as it arrives.
 *
 * @param opening by asset. With the movements they add up to {@code closing}.
 */
public record Statement(
    Heading heading, List<Balance> opening, List<Movement> movements, List<Balance> closing) {
  public static final int VERSION = 1;

  public enum Format {
    JSON,
    CSV,
    /** Only a statement has these two, which hold its securities and its cash. */
    SEMT017,
    CAMT054;

    public static Format[] ofListings() {
      return new Format[] {JSON, CSV};
    }
  }

  /**
   * What the statement is of.
   *
   * @param from the period's first instant; absent if that is the ledger's beginning
   * @param to the first instant after it
   * @param provisional whether it ends so recently that a posting could still be dated within it
   * @param linkPosition for a child's omnibus up to now, how many messages that child has been sent
   */
  public record Heading(
      int version,
      String ledger,
      @Nullable String account,
      @Nullable String asset,
      @Nullable String from,
      String to,
      boolean provisional,
      Consistency consistency,
      @Nullable Long linkPosition) {}

  public record Balance(String asset, String balance) {}

  /**
   * One posting. A credential for a sub-tree is shown no count that other desks' work adds to, and
   * nothing of an instruction that reaches outside it.
   *
   * @param amount negative for a debit
   * @param balance of that account in that asset, afterwards
   * @param parentPosition of the parent's SETTLED on its link
   * @param childPosition of the SETTLED sent to the child whose omnibus this is
   * @param settledQuantity only for a part of a trade: all that had settled once this part had
   * @param remainingQuantity the rest of that trade, at that time
   */
  public record Movement(
      String time,
      @Nullable Long sequence,
      String account,
      String asset,
      String amount,
      String balance,
      String kind,
      @Nullable String client,
      @Nullable String reference,
      @Nullable String hash,
      @Nullable Long parentPosition,
      @Nullable Long childPosition,
      @Nullable String settledQuantity,
      @Nullable String remainingQuantity) {}
}
