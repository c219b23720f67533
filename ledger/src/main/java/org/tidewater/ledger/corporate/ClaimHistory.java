package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Keeps market claims on disk. The heap has only how many each client has on each action. */
final class ClaimHistory {
  private static final int COUNT_BYTES = 192;

  /** Each trade of a page is a read of the disk, on the ledger's thread. */
  private static final int MOST_TRADES_A_PAGE = 200;

  private record Key(ActionId action, long issue) {
    static Key of(ActionTerms terms) {
      return new Key(terms.id(), Subject.issueOf(terms));
    }
  }

  private final Archive archive;

  /** Clients are counted apart, so that a desk's cursor says nothing of another's trades. */
  private final NavigableMap<Key, NavigableMap<ClientId, Long>> counts =
      new TreeMap<>(Comparator.comparingLong(Key::issue).thenComparing(Key::action));

  private long countsHeld;

  ClaimHistory(Archive archive) {
    this.archive = archive;
  }

  /** {@code event} is that of the trade's outcome, which tells uses of one reference apart. */
  void add(ActionTerms action, MarketClaim claim, long event) {
    long number = countsOf(Key.of(action)).merge(claim.client(), 1L, Long::sum) - 1;
    countsHeld += number == 0 ? 1 : 0;
    archive.addNote(Subject.marketClaim(claim.client(), action, number), out -> write(claim, out));
    archive.addNote(
        Subject.claimOfTrade(claim.client(), action, claim.reference(), event),
        out -> out.writeVarint(number));
  }

  private NavigableMap<ClientId, Long> countsOf(Key key) {
    return counts.computeIfAbsent(key, _ -> new TreeMap<>(Comparator.comparing(ClientId::value)));
  }

  @Nullable MarketClaim find(ActionTerms action, ClientId client, Reference reference, long event) {
    Long number =
        counts.containsKey(Key.of(action))
            ? archive.noteOn(
                Subject.claimOfTrade(client, action, reference, event), ByteReader::readVarint)
            : null;
    return number == null ? null : read(action, client, number);
  }

  /** Up to {@code limit} shares of these clients, each client's in the order of their listing. */
  MarketClaim.Page page(
      ActionTerms action, Predicate<ClientId> wanted, MarketClaim.@Nullable Place from, int limit) {
    List<MarketClaim> found = new ArrayList<>();
    NavigableMap<ClientId, Long> all = counts.get(Key.of(action));
    if (all == null) {
      return new MarketClaim.Page(found, null);
    }
    int room = limit;
    for (var count : (from == null ? all : all.tailMap(from.client(), true)).entrySet()) {
      ClientId client = count.getKey();
      MarketClaim.Place start =
          from != null && from.client().equals(client) ? from : new MarketClaim.Place(client, 0, 0);
      long end = wanted.test(client) ? count.getValue() : 0;
      for (long number = start.number(); number < end; number++) {
        if (room == 0 || found.size() == MOST_TRADES_A_PAGE) {
          return new MarketClaim.Page(found, new MarketClaim.Place(client, number, 0));
        }
        MarketClaim claim = read(action, client, number);
        int size = claim.shares().size();
        int first = number == start.number() ? Math.min(start.share(), size) : 0;
        int past = Math.min(size, first + room);
        found.add(claim.withShares(first, past));
        room -= past - first;
        if (past < size) {
          return new MarketClaim.Page(found, new MarketClaim.Place(client, number, past));
        }
      }
    }
    return new MarketClaim.Page(found, null);
  }

  private MarketClaim read(ActionTerms action, ClientId client, long number) {
    return requireNonNull(
        archive.noteOn(
            Subject.marketClaim(client, action, number),
            in ->
                new MarketClaim(
                    action.id(),
                    client,
                    Reference.read(in),
                    in.readBoolean(),
                    in.readBoolean(),
                    in.readList(_ ->
                        new MarketClaim.Share(
                            AccountPath.read(in), in.readVarint(), in.readVarint())))));
  }

  private static void write(MarketClaim claim, ByteWriter out) {
    claim.reference().write(out);
    out.writeBoolean(claim.owes()).writeBoolean(claim.isInDoubt());
    out.writeList(
        claim.shares(),
        (share, _) -> {
          share.account().write(out);
          out.writeVarint(share.quantity()).writeVarint(share.amount());
        });
  }

  /** Drops the counts of the oldest actions, as far as the ledger has forgotten those. */
  void forget(Predicate<ActionId> isForgotten) {
    while (!counts.isEmpty() && isForgotten.test(counts.firstKey().action())) {
      countsHeld -= counts.pollFirstEntry().getValue().size();
    }
  }

  long heapBytes() {
    return COUNT_BYTES * countsHeld;
  }

  void write(ByteWriter out) {
    out.writeInt(counts.size());
    counts.forEach((key, its) -> {
      key.action().write(out);
      out.writeLong(key.issue()).writeInt(its.size());
      its.forEach((client, count) -> client.write(out.writeLong(count)));
    });
  }

  void restore(ByteReader in) {
    for (int actions = in.readCount(); actions > 0; actions--) {
      Map<ClientId, Long> its = countsOf(new Key(ActionId.read(in), in.readLong()));
      for (int clients = in.readCount(); clients > 0; clients--) {
        long count = in.readLong();
        its.put(ClientId.read(in), count);
        countsHeld++;
      }
    }
  }
}
