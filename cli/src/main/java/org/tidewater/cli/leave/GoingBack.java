package org.tidewater.cli.leave;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.tidewater.api.json.Consistency;
import org.tidewater.cli.leave.LedgerAccess.Posting;
import org.tidewater.cli.leave.Transit.Share;
import org.tidewater.cli.local.Polling;

/** Returns what has been gathered, and has not left, to its accounts. It needs no other ledger. */
record GoingBack(LedgerAccess old, Polling patience) {
  /** Returns what is still in transit afterwards. */
  List<String> carryOut() throws IOException {
    for (String account : old.holdings(Transit.OUT).accounts()) {
      List<String> segments = List.of(account.split("/", -1));
      if (segments.get(segments.size() - 2).equals(old.client())) {
        Transit out = new Transit(old, account);
        Transfers.withdraw(out, patience);
        Answers.requireNoneUnapproved(old);
        List<Share> shares = new ArrayList<>();
        old.postings(account).stream()
            .collect(groupingBy(Posting::asset, TreeMap::new, Collectors.toList()))
            .forEach((_, ofAsset) -> shares.addAll(stillHere(ofAsset)));
        var _ = out.handOut(shares, old, Consistency.FRESH, UnaryOperator.identity());
      }
    }
    return old.holdings(Transit.OUT).positions().stream()
        .map(one -> one + ", which this client cannot give back; its statement shows why")
        .toList();
  }

  /** Those since the account was last empty, or none if it has paid anything else since. */
  private static List<Share> stillHere(List<Posting> ofAsset) {
    int start = 0;
    BigDecimal balance = BigDecimal.ZERO;
    for (int at = 0; at < ofAsset.size(); at++) {
      balance = balance.add(ofAsset.get(at).amount());
      start = balance.signum() == 0 ? at + 1 : start;
    }
    List<Posting> since = ofAsset.subList(start, ofAsset.size());
    boolean hasPaidElse =
        since.stream()
            .anyMatch(one -> one.amount().signum() < 0 && Transit.handedOutBy(one).isEmpty());
    return hasPaidElse ? List.of() : Transit.gathered(since);
  }
}
