package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What funded instructions keep from lower priorities, while they pause, rest, are set aside or ask
 * for an attempt. Unlike an earmark, a lien covers every account of a block, comes back with a
 * refund, and holds back no equal: a trade that keeps failing must not starve its peers.
 */
final class Liens {
  record Lien(int slot, long number, int priority, ResolvedLeg stake, long lapseMillis)
      implements WaitingFacts.Fact {
    @Override
    public long line() {
      return WaitingFacts.NO_LINE;
    }

    Waiter on(int share) {
      return new Waiter(priority, stake.units(share), number);
    }

    void write(ByteWriter out) {
      out.writeLong(number).writeLong(lapseMillis);
    }
  }

  static final Comparator<Lien> BY_LAPSE =
      comparingLong(Lien::lapseMillis).thenComparingLong(Lien::number);

  private final WaitingFacts register;
  private final PairMap<Lien> byNumber;
  private final PairMap<Holders> byAccount;
  private final NavigableSet<Lien> byLapse = new TreeSet<>(BY_LAPSE);

  Liens(WaitingFacts register, Salt salt) {
    this.register = register;
    this.byNumber = new PairMap<>(salt);
    this.byAccount = new PairMap<>(salt);
  }

  /** It lasts until it is limited or dropped. To take it again touches no account. */
  void take(long number, int priority, ResolvedLeg stake) {
    if (has(number)) {
      limit(number, Agenda.NEVER);
      return;
    }
    Lien lien = note(number, priority, stake, Agenda.NEVER);
    for (int share = 0; share < stake.shares(); share++) {
      Waiter holder = lien.on(share);
      byAccount.change(
          stake.account(share).id(),
          stake.asset().packed(),
          holders -> holders == null ? new Holders.One(holder) : holders.with(holder));
    }
  }

  /** Does nothing if the instruction has none. */
  void limit(long number, long lapseMillis) {
    Lien lien = forget(number);
    if (lien != null) {
      note(number, lien.priority(), lien.stake(), lapseMillis);
    }
  }

  /** Returns what is free again, if the instruction had a lien. */
  @Nullable ResolvedLeg drop(long number) {
    Lien lien = forget(number);
    if (lien == null) {
      return null;
    }
    ResolvedLeg stake = lien.stake();
    for (int share = 0; share < stake.shares(); share++) {
      Waiter holder = lien.on(share);
      byAccount.change(
          stake.account(share).id(),
          stake.asset().packed(),
          holders -> requireNonNull(holders).without(holder));
    }
    return stake;
  }

  private Lien note(long number, int priority, ResolvedLeg stake, long lapseMillis) {
    Lien lien = register.add(slot -> new Lien(slot, number, priority, stake, lapseMillis));
    byNumber.add(number, 0, lien);
    byLapse.add(lien);
    return lien;
  }

  private @Nullable Lien forget(long number) {
    Lien lien = byNumber.remove(number, 0);
    if (lien != null) {
      byLapse.remove(lien);
      register.remove(lien);
    }
    return lien;
  }

  boolean has(long number) {
    return byNumber.get(number, 0) != null;
  }

  boolean areOn(Account account, Asset asset) {
    return find(account, asset) != null;
  }

  long above(int priority, Account account, Asset asset) {
    Holders holders = find(account, asset);
    return holders == null ? 0 : holders.above(priority);
  }

  /** The first holder whose need the balance no longer covers. */
  @Nullable Waiter uncovered(Account account, Asset asset) {
    Holders holders = find(account, asset);
    return holders == null ? null : holders.firstAbove(account.balance(asset));
  }

  private @Nullable Holders find(Account account, Asset asset) {
    return byAccount.get(account.id(), asset.packed());
  }

  long nextLapseMillis() {
    return byLapse.isEmpty() ? Agenda.NEVER : byLapse.first().lapseMillis();
  }

  /** The number of the instruction whose lien lapses then. */
  long nextToLapse() {
    return byLapse.first().number();
  }
}
