package org.tidewater.ledger.listing;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.attempt.Parents;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.instruction.Details;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/** Lists a ledger's locks, as one snapshot however many steps it takes. */
public final class LockLister {
  private record Entry(Relay relay, OpenRecord record) {}

  /** What all the accounts of one lock have in common, as the viewer may see it. */
  private record Lock(
      Asset asset, Attempt attempt, long dueMillis, Cause.@Nullable Origin origin) {}

  /** A fraction of a row's size, since a thousand blocks have a million. */
  private record Share(AccountPath account, Lock lock, long units) {
    Locks.Place place() {
      return new Locks.Place(account, lock.asset, lock.attempt);
    }

    /** Locks that are hidden from the viewer can share a place. */
    Share plus(Share other) {
      return new Share(account, lock, units + other.units);
    }

    Locks.Row row() {
      Cause.Origin origin = lock.origin;
      return new Locks.Row(
          place(),
          new Amount(units),
          lock.dueMillis,
          origin == null ? null : origin.client(),
          origin == null ? null : origin.reference());
    }
  }

  private final Book book;
  private final InstructionTable table;
  private final Parents parents;
  private final Locks.Query query;
  private final List<Tree> trees;

  public LockLister(
      Book book, InstructionTable table, Parents parents, Locks.Query query, List<Tree> trees) {
    this.book = book;
    this.table = table;
    this.parents = parents;
    this.query = query;
    this.trees = trees;
  }

  public Scan<Locks> page() {
    Shortlist<Locks.Place, Share> first = new Shortlist<>(query.after(), query.limit());
    return scan(
        Account::path,
        share -> first.merge(share.place(), share, Share::plus),
        () -> new Locks(first.page().values().stream().map(Share::row).toList(), first.next()));
  }

  /** Every row, whatever the query's limit. Any thread may take the answer, once. */
  public Scan<Supplier<Locks>> all() {
    Map<Integer, AccountPath> paths = new LinkedHashMap<>();
    List<Share> shares = new ArrayList<>();
    return scan(
        account -> paths.computeIfAbsent(account.id(), _ -> account.path()),
        shares::add,
        () -> () -> new Locks(rowsOf(shares), null));
  }

  private static List<Locks.Row> rowsOf(List<Share> shares) {
    shares.sort(Comparator.comparing(Share::place));
    List<Share> summed = new ArrayList<>();
    for (Share share : shares) {
      boolean repeats = !summed.isEmpty() && summed.getLast().place().equals(share.place());
      summed.add(repeats ? summed.removeLast().plus(share) : share);
    }
    return new AbstractList<>() {
      @Override
      public Locks.Row get(int index) {
        return summed.get(index).row();
      }

      @Override
      public int size() {
        return summed.size();
      }
    };
  }

  private <T> Scan<T> scan(
      Function<Account, AccountPath> paths, Consumer<Share> take, Supplier<T> answer) {
    Rows<Details> owners = table.rows().freeze();
    List<Iterator<Entry>> records = new ArrayList<>();
    for (Tree tree : trees) {
      Relay relay = parents.relay(tree);
      records.add(
          relay.records().freeze().all().map(record -> new Entry(relay, record)).iterator());
    }
    return OpenWorkLister.scan(
        Stream.generate(() -> records.stream().filter(Iterator::hasNext).findFirst())
            .takeWhile(Optional::isPresent)
            .map(rest -> rest.get().next())
            .iterator(),
        entry -> entry.record().isPayment() ? visit(entry, owners, paths, take) : 1,
        answer);
  }

  private int visit(
      Entry entry,
      Rows<Details> owners,
      Function<Account, AccountPath> paths,
      Consumer<Share> take) {
    OpenRecord record = entry.record();
    InstructionRow owner = record.isOwn() ? new InstructionRow(owners, record.holderSlot()) : null;
    ResolvedLeg stake =
        owner == null ? entry.relay().stakeOfChild(record) : owner.stake(Direction.OUT, book);
    if (query.asset() != null && !query.asset().hasCodeOf(stake.asset())) {
      return 1;
    }
    boolean hidden = owner != null && !query.viewer().covers(owner.order(Abridgement.BRIEF));
    // A decoy is listed under its ticket's hash, or it would show that the ticket is taken.
    Attempt attempt =
        owner != null && owner.isDecoy()
            ? new Attempt(owner.hash(), record.attempt().cutoff())
            : record.attempt();
    Lock lock =
        new Lock(
            stake.asset(),
            hidden ? new Attempt(Locks.HIDDEN, attempt.cutoff()) : attempt,
            entry.relay().rungMillis(attempt.cutoff()),
            owner == null || hidden ? null : owner.origin());
    for (int share = 0; share < stake.shares(); share++) {
      AccountPath account = paths.apply(stake.account(share));
      if (query.accounts().covers(account)) {
        take.accept(new Share(account, lock, stake.units(share)));
      }
    }
    return stake.shares();
  }
}
