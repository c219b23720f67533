package org.tidewater.ledger.corporate;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;

/** What is owed to funds, by the hash of the transfer that is to pay it. It is not stored. */
final class FundDebts {
  record Debt(Distribution action, LedgerName fund) {}

  private final Context context;
  private final Notices notices;
  private final Map<HashLock, Debt> byHash = new TreeMap<>();

  FundDebts(Context context, Notices notices) {
    this.context = context;
    this.notices = notices;
  }

  HashLock hashOf(Distribution one, LedgerName fund) {
    return context.hasher().hash(notices.secretOf(one, fund));
  }

  void add(Distribution one, LedgerName fund) {
    one.fundsOwed.add(fund);
    byHash.put(hashOf(one, fund), new Debt(one, fund));
  }

  /** Whether it was owed. */
  boolean remove(Distribution one, LedgerName fund) {
    byHash.remove(hashOf(one, fund));
    return one.fundsOwed.remove(fund);
  }

  /** Null unless just so much is owed under that hash. */
  @Nullable Debt find(HashLock hash, long units) {
    Debt debt = byHash.get(hash);
    return debt != null && debt.action().owesFund(debt.fund(), units) ? debt : null;
  }

  void restore(Register register) {
    for (Distribution one : register.open()) {
      one.fundsOwed.forEach(fund -> byHash.put(hashOf(one, fund), new Debt(one, fund)));
    }
  }
}
