package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Accounts;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/** Every line, by account and asset. It keeps them in step with the instructions' claims. */
final class Lines {
  private final Context context;
  private final Book book;
  private final Salt salt;
  private final Consumer<Line> mark;
  private final Rows<Line> lines = new Rows<>(0);
  private final Index index = new Index();
  private final Rows<Turn> rows = new Rows<>(LineRow.WIDTH);
  private final Timers timers = new Timers();
  private long lastSerial;

  /** {@code mark} hears of each line that has to be reviewed. */
  Lines(Context context, Book book, Consumer<Line> mark) {
    this.context = context;
    this.book = book;
    this.salt = context.salt();
    this.mark = mark;
  }

  @Nullable Line find(ResolvedLeg stake, int share) {
    return find(stake.account(share), stake.asset());
  }

  @Nullable Line find(Account account, Asset asset) {
    if (isEmpty()) {
      return null;
    }
    int id = account.id();
    long digest = salt.of(id, asset.packed());
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      Line line = lines.attached(index.slot(at));
      if (line.account.id() == id && line.asset.equals(asset)) {
        return line;
      }
    }
    return null;
  }

  boolean isEmpty() {
    return lines.size() == 0;
  }

  long touch(int account, long packedAsset) {
    return index.touch(salt.of(account, packedAsset));
  }

  /** The caller must mark it or file something in it, or an empty one would stay. */
  Line open(Account account, Asset asset) {
    Line line = find(account, asset);
    if (line == null) {
      line = new Line(account, asset);
      line.slot = lines.add();
      lines.attach(line.slot, line);
      index.add(salt.of(account.id(), asset.packed()), line.slot);
    }
    return line;
  }

  void mark(Line line) {
    mark.accept(line);
  }

  /** Null if it has nothing to remember. */
  @Nullable LineRow rowIfAny(@Nullable Line line) {
    return line == null || line.rowSlot == Rows.NONE ? null : new LineRow(rows, line.rowSlot);
  }

  LineRow row(Line line) {
    if (line.rowSlot == Rows.NONE) {
      line.rowSlot = rows.add();
      new LineRow(rows, line.rowSlot).fill(line.account.id(), line.asset, ++lastSerial);
    }
    return new LineRow(rows, line.rowSlot);
  }

  /** Gives an instruction a place in the line of one of its shares, in place of any other claim. */
  void join(Claimant one, ResolvedLeg stake, int share) {
    change(one, stake, Claim.NONE);
    long flow = row(open(stake.account(share), stake.asset())).flow();
    one.takePlace(share, context.nowMillis(), flow);
    one.setDueFlow(Turns.dueFlow(flow, stake.units(share)));
    change(one, stake, Claim.WAITING);
  }

  /** A turn lasts while its holder waits or has its reservation. */
  void change(Claimant one, ResolvedLeg stake, Claim claim) {
    if (one.claim() != Claim.NONE && !claim.isReservation()) {
      LineRow home = rowIfAny(find(stake, one.share()));
      Turn turn = home == null ? null : home.turn();
      if (home != null && turn != null && turn.number() == one.number()) {
        home.setTurn(null);
      }
    }
    refile(one, stake, () -> one.setClaim(claim));
  }

  /** Makes a change to the fields by which an instruction is filed. */
  void refile(Claimant one, ResolvedLeg stake, Runnable change) {
    for (int share = firstShare(one); share < endShare(one, stake); share++) {
      Line line = requireNonNull(find(stake, share));
      line.remove(one, stake.units(share), salt);
      line.reservations -= isHome(one, share) ? 1 : 0;
      mark(line);
    }
    change.run();
    file(one, stake, true);
  }

  /** A restored instruction's lines were reviewed before they were stored. */
  void file(Claimant one, ResolvedLeg stake, boolean marks) {
    for (int share = firstShare(one); share < endShare(one, stake); share++) {
      Line line = open(stake.account(share), stake.asset());
      line.add(one, stake.units(share), salt);
      line.reservations += isHome(one, share) ? 1 : 0;
      if (marks && line.rowSlot != Rows.NONE) {
        mark(line);
      }
    }
  }

  private static boolean isHome(Claimant one, int share) {
    return one.claim().isReservation() && share == one.share();
  }

  /**
   * The lowest priority has nobody to keep its other accounts from, and is not charged for them.
   */
  private static boolean claimsEveryShare(Claimant one) {
    return one.priority() > 0 && one.claim() != Claim.WAITING;
  }

  private static int firstShare(Claimant one) {
    return claimsEveryShare(one) ? 0 : one.share();
  }

  private static int endShare(Claimant one, ResolvedLeg stake) {
    if (one.claim() == Claim.NONE) {
      return 0;
    }
    return claimsEveryShare(one) ? stake.shares() : one.share() + 1;
  }

  /** Ends a review. A line that nobody needs is forgotten. */
  void store(Line line, long timerMillis) {
    if (line.hasWaiters()
        || line.reservations > 0
        || line.backlog != null
        || timerMillis != Timers.NEVER) {
      LineRow row = row(line);
      row.setBacklog(line.backlog);
      row.setTimer(timerMillis);
      timers.set(row.slot(), timerMillis, row.serial());
      return;
    }
    if (line.rowSlot != Rows.NONE) {
      timers.clear(line.rowSlot);
      rows.remove(line.rowSlot);
      line.rowSlot = Rows.NONE;
    }
    if (!line.hasClaims()) {
      index.remove(salt.of(line.account.id(), line.asset.packed()), line.slot);
      lines.remove(line.slot);
    }
  }

  boolean isDue() {
    return timers.isDue(context.nowMillis());
  }

  /** The line whose timer {@link #isDue} has just found. */
  Line pollDue() {
    LineRow row = new LineRow(rows, timers.poll());
    return requireNonNull(find(book.account(row.account()), row.asset()));
  }

  long nextTimerMillis() {
    return timers.nextMillis();
  }

  Frozen freeze() {
    Rows<Turn> frozen = rows.freeze();
    Accounts accounts = book.frozenAccounts();
    long serial = lastSerial;
    return out -> {
      out.writeLong(serial).writeInt(frozen.size());
      for (int slot : frozen.sortedBy(each -> new LineRow(frozen, each).serial())) {
        LineRow row = new LineRow(frozen, slot);
        accounts.path(row.account()).write(out);
        row.asset().write(out);
        row.write(out);
      }
    };
  }

  void restore(ByteReader in, Consumer<Line> restored) {
    long serial = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      Line line = open(book.get(AccountPath.read(in)), Asset.read(in));
      LineRow row = row(line);
      row.restore(in);
      line.backlog = row.backlog();
      timers.set(row.slot(), row.timerMillis(), row.serial());
      restored.accept(line);
    }
    lastSerial = serial;
  }
}
