package org.tidewater.server.http.read;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalanceTree;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Senders;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.RequestRoom;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.Fields;

/** Reads that a screen needs whole, because it could not piece them together from others. */
public final class Overviews {
  private static final long MOST_ROWS =
      Math.clamp(2 * RequestRoom.SHARED.capacity() / WholeListing.ROW_BYTES, 40_000, 400_000);

  private Overviews() {}

  /** One page of an account's children: those past {@code after}. */
  private record Branch(@Nullable AccountPath account, @Nullable AccountPath after) {}

  /** All the pages are read between two entries of the log, so every level adds up. */
  public static void balanceTree(Request request, Reply reply) {
    BookRead read = new BookRead(request);
    List<Branch> branches = new ArrayList<>();
    branches.add(new Branch(read.account(), request.parameter("cursor", AccountPath::new)));
    branches.addAll(
        requireNonNullElse(
            request.parameter("open", text -> branches(read.caller(), text)), List.of()));
    int limit = request.pageSize();
    if (branches.size() * limit > Wire.MAX_PAGE_SIZE) {
      throw Fields.invalid(
          "open", "the limit times the number of pages is at most " + Wire.MAX_PAGE_SIZE);
    }
    List<BalanceQuery> queries =
        branches.stream()
            .map(at ->
                new BalanceQuery(
                    at.account,
                    read.tree(),
                    read.asset(),
                    1,
                    at.after,
                    limit,
                    branches.size(),
                    AssetBand.ALL,
                    false))
            .map(read::withConsistency)
            .toList();
    read.run(
        ledger -> pagesThatFit(ledger, queries),
        reply,
        answers -> {
          if (answers.size() < queries.size()) {
            throw new ApiException(
                ErrorCode.REQUEST_TOO_LARGE,
                "open",
                "these groups have over %d holdings between them; open fewer, or name an asset"
                    .formatted(MOST_ROWS));
          }
          WholeListing.sendPage(
              request,
              reply,
              answers.stream().mapToLong(WholeListing::rowsOf).sum(),
              new BalanceTree(
                  IntStream.range(0, queries.size())
                      .mapToObj(i -> read.page(queries.get(i), answers.get(i)))
                      .toList()));
        });
  }

  /** Every page has all its totals and at least one whole row, whatever its limit. */
  private static List<Balances> pagesThatFit(LedgerReader ledger, List<BalanceQuery> queries) {
    List<Balances> pages = new ArrayList<>();
    for (long rows = 0; pages.size() < queries.size() && rows <= MOST_ROWS; ) {
      pages.add(ledger.balances(queries.get(pages.size())));
      rows += WholeListing.rowsOf(pages.getLast());
    }
    return pages;
  }

  private static List<Branch> branches(Caller caller, String text) {
    return Arrays.stream(text.split(",", -1))
        .map(item -> item.split(":", 2))
        .map(parts ->
            new Branch(
                caller.confine("open", new AccountPath(parts[0])),
                parts.length > 1 ? new AccountPath(parts[1]) : null))
        .toList();
  }

  /** A client of any wider sub-tree may have instructed on the caller's accounts. */
  public static void senders(Request request, Reply reply) {
    Caller caller = request.caller();
    Reference reference = request.reference();
    ReadEndpoints.fresh(caller, ledger -> senders(caller, ledger, reference), reply, reply::ok);
  }

  private static Senders senders(Caller caller, LedgerReader ledger, Reference reference) {
    SortedSet<ClientId> clients = new TreeSet<>(ledger.credentials().clientsWithin(Subtree.WHOLE));
    clients.addAll(caller.ledger().fileClients());
    List<String> senders = new ArrayList<>();
    for (ClientId client : clients) {
      Subtree theirs = ledger.credentials().subtreeOf(client);
      if (theirs.covers(caller.subtree()) || caller.subtree().covers(theirs)) {
        Instruction found = ledger.lookUpBriefly(client, reference);
        if (found != null && caller.subtree().covers(found.order())) {
          senders.add(client.value());
        }
      }
    }
    return new Senders(senders);
  }
}
