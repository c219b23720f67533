package org.tidewater.harness.workload;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.Set;
import org.tidewater.protocol.value.LedgerName;

/** A leaf account on some ledger, with a path such as {@code growth-fund/emea-desk}. */
public record Account(LedgerName ledger, String path) {
  /** A path of one segment, like the one wanted, that is neither one of these nor above one. */
  public static String unusedName(String wanted, Collection<Account> accounts) {
    Set<String> taken =
        accounts.stream()
            .map(Account::path)
            .filter(path -> path.startsWith(wanted))
            .map(path -> path.split("/", 2)[0])
            .collect(toSet());
    String name = wanted;
    for (int number = 2; taken.contains(name); number++) {
      name = wanted + "-" + number;
    }
    return name;
  }

  @Override
  public String toString() {
    return ledger + ":" + path;
  }
}
