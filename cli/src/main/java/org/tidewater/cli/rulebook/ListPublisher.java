package org.tidewater.cli.rulebook;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.protocol.value.Tree;

/**
 * Lists instruments in as many calls as they need. A listing cannot be undone, so the rows that the
 * depository will refuse go first, and a failure says how far it came.
 */
record ListPublisher(LedgerClient client) {
  /** What a row would do to an ISIN that the network knows, from the least likely to be allowed. */
  private enum Change {
    DECIMALS,
    TO_UNITS,
    OTHER
  }

  void publish(List<ListedInstrument> rows) throws IOException {
    Map<String, ListedInstrument> known = known();
    List<ListedInstrument> ordered =
        rows.stream().sorted(Comparator.comparing(row -> change(row, known))).toList();
    int listed = 0;
    for (var batch : ordered.stream().gather(Gatherers.windowFixed(Bulletin.MOST_ITEMS)).toList()) {
      try {
        client.rulebook().list(batch).join();
      } catch (CompletionException e) {
        ApiError error = ApiException.errorOf(e);
        if (error == null) {
          throw e;
        }
        ListedInstrument first = batch.getFirst();
        boolean isToBlame =
            error.code() == ErrorCode.INSTRUMENT_CONFLICT && change(first, known) != Change.OTHER;
        throw new IOException(
            (listed == 0
                    ? ""
                    : "%d of %d rows are listed, and the file can be added again. Of the next %d: "
                        .formatted(listed, rows.size(), batch.size()))
                + (isToBlame ? first.isin() + ": " : "")
                + error,
            e);
      }
      listed += batch.size();
    }
  }

  private static Change change(ListedInstrument row, Map<String, ListedInstrument> known) {
    ListedInstrument before = known.getOrDefault(row.isin(), row);
    if (!before.decimals().equals(row.decimals())) {
      return Change.DECIMALS;
    }
    return before.kind() != row.kind() && row.kind() == ListedInstrument.Kind.UNITS
        ? Change.TO_UNITS
        : Change.OTHER;
  }

  /** The list or, before there is one, all that is in issue, which is in whole units. */
  private Map<String, ListedInstrument> known() {
    Map<String, ListedInstrument> known = new HashMap<>();
    ListedInstrument.Page list = client.rulebook().allInstruments().join();
    list.instruments().forEach(one -> known.put(one.isin(), one));
    BalanceRequest next = list.enforced() ? null : BalanceRequest.TOTALS.withTree(Tree.SECURITIES);
    while (next != null) {
      BalancePage page = client.balances(next).join();
      for (BalancePage.Holding total : page.totals()) {
        known.put(
            total.asset(), new ListedInstrument(total.asset(), ListedInstrument.Kind.UNITS, 0));
      }
      next = page.next() == null ? null : next.withCursor(page.next());
    }
    return known;
  }
}
