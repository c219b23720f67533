package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/** The bodies of an operator's requests. */
public final class Procedure {
  private Procedure() {}

  /** {@code to} is a replica's place, from 0. */
  public record HandOver(Integer to) {}

  /** {@code limit} is one of the names in {@link Condition#limits}. */
  public record RaiseLimit(String limit, Integer value) {}

  /** Names the child to suspend, close or excuse. */
  public record Child(@Nullable String child) {}

  /**
   * Ends a suspension or a drain.
   *
   * @param child whose suspension ends. To resume the whole ledger, leave it out
   * @param cardsConfirmed needed while {@link Condition#cardsHeld}
   */
  public record Resume(@Nullable String child, @Nullable Boolean cardsConfirmed) {}

  /** Every ledger that an institution has ever had directly below it. */
  public record Funds(Integer count) {}
}
