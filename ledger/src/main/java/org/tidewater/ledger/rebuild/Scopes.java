package org.tidewater.ledger.rebuild;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.Scope;

/**
 * Who decided a settlement, as each ledger of an institution sees it. Null stands for a scope that
 * is forgotten, or that no ledger in this role needs.
 */
final class Scopes {
  static final Scope HERE = Scope.internal(0);

  private Scopes() {}

  static boolean isAbove(@Nullable Scope scope) {
    return scope != null && !scope.equals(HERE);
  }

  static @Nullable Scope forParent(LedgerConfig config, @Nullable Scope own) {
    return own != null && config.isFund() && isAbove(own) ? own.atParent() : null;
  }

  static @Nullable Scope fromParent(LedgerConfig config, @Nullable Scope stated) {
    if (!config.isFund()) {
      return config.role() == Role.INSTITUTION ? Scope.NETWORK : null;
    }
    return stated == null || stated.stepsUp() == Scope.MAX_STEPS ? null : stated.atChild();
  }

  static @Nullable Scope fromChild(LedgerConfig config, @Nullable Scope stated) {
    return config.role() == Role.INSTITUTION ? stated : null;
  }

  static @Nullable Scope of(LedgerConfig config, Cause cause, Receipt receipt) {
    if (receipt.scope() != null || config.role() != Role.INSTITUTION) {
      return receipt.scope();
    } else if (cause.parentPosition() != 0) {
      return fromParent(config, null);
    }
    return receipt.rebuilt() ? null : HERE;
  }
}
