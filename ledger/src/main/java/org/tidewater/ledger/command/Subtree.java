package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The accounts to which a credential is limited.
 *
 * @param top an account or a group, or null for the whole ledger
 */
public record Subtree(@Nullable AccountPath top) {
  public static final Subtree WHOLE = new Subtree(null);

  /** The least that covers all of an instruction's accounts. */
  public static Subtree around(Order.Settle order) {
    Split some = requireNonNull(order.securities() != null ? order.securities() : order.cash());
    Subtree least = new Subtree(some.allocations().getFirst().account());
    while (!least.covers(order)) {
      least = new Subtree(requireNonNull(least.top).parent());
    }
    return least;
  }

  /** The least that covers both. */
  public Subtree widenedTo(Subtree other) {
    Subtree least = this;
    while (!least.covers(other)) {
      least = new Subtree(requireNonNull(least.top).parent());
    }
    return least;
  }

  public boolean isWhole() {
    return top == null;
  }

  public boolean covers(AccountPath account) {
    return top == null || top.contains(account);
  }

  public boolean covers(Subtree other) {
    return top == null || (other.top != null && top.contains(other.top));
  }

  /** Whether every account that the order names is inside. Only then may it be seen from here. */
  public boolean covers(Order order) {
    return top == null
        || switch (order) {
          case Order.Settle settle ->
              firstOutside(settle.securities()) < 0 && firstOutside(settle.cash()) < 0;
          case Order.Move move -> covers(move.from()) && covers(move.to());
          case Order.Issue issue -> covers(issue.account());
          case Order.Redeem redeem -> covers(redeem.account());
        };
  }

  /** The place of the first allocation that lies outside, or -1. */
  public int firstOutside(@Nullable Split split) {
    for (int i = 0; split != null && i < split.allocations().size(); i++) {
      if (!covers(split.allocations().get(i).account())) {
        return i;
      }
    }
    return -1;
  }

  public void write(ByteWriter out) {
    out.writeNullable(top, AccountPath::write);
  }

  public static Subtree read(ByteReader in) {
    return new Subtree(in.readNullable(AccountPath::read));
  }
}
