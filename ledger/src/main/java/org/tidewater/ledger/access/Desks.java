package org.tidewater.ledger.access;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;

/** The sub-trees to which valid credentials are limited. It follows from the credentials. */
public final class Desks {
  /** How many have each sub-tree, by its top's path. */
  private final Map<String, Integer> byTop = new TreeMap<>();

  void count(Credentials.@Nullable Issued credential, int sign) {
    AccountPath top =
        credential == null || credential.isRevoked() ? null : credential.grant().subtree().top();
    if (top != null) {
      byTop.merge(top.value(), sign, (had, more) -> had + more == 0 ? null : had + more);
    }
  }

  public boolean isEmpty() {
    return byTop.isEmpty();
  }

  /** Whether some credential sees this account or group, and not the whole ledger. */
  public boolean see(@Nullable AccountPath account) {
    for (AccountPath above = account; above != null; above = above.parent()) {
      if (byTop.containsKey(above.value())) {
        return true;
      }
    }
    return false;
  }
}
