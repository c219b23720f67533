package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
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
  record Lien(
      int slot, long number, int priority, ResolvedLeg stake, Strength strength, long lapseMillis)
      implements WaitingFacts.Fact {
    @Override
    public long line() {
      return WaitingFacts.NO_LINE;
    }

    Waiter on(int share) {
      return new Waiter(priority, stake.units(share), number);
    }

    void write(ByteWriter out) {
      out.writeLong(number).writeEnum(strength).writeLong(lapseMillis);
    }
  }

  static final Comparator<Lien> BY_LAPSE =
      comparingLong(Lien::lapseMillis).thenComparingLong(Lien::number);

  private static final Strength[] STRENGTHS = Strength.values();

  private final WaitingFacts register;
  private final PairMap<Lien> byNumber;

  // By account and asset.
  private final PairMap<Holders> soft;
  private final PairMap<Holders> asking;
  private final PairMap<Holders> firm;

  private final NavigableSet<Lien> byLapse = new TreeSet<>(BY_LAPSE);

  Liens(WaitingFacts register, Salt salt) {
    this.register = register;
    this.byNumber = new PairMap<>(salt);
    this.soft = new PairMap<>(salt);
    this.asking = new PairMap<>(salt);
    this.firm = new PairMap<>(salt);
  }

  /** It lasts until it is limited or dropped. To take the same again touches no account. */
  void take(long number, int priority, ResolvedLeg stake, Strength strength) {
    if (strengthOf(number) == strength) {
      limit(number, Agenda.NEVER);
      return;
    }
    drop(number);
    Lien lien = note(number, priority, stake, strength, Agenda.NEVER);
    PairMap<Holders> byAccount = holders(strength);
    for (int share = 0; share < stake.shares(); share++) {
      Waiter holder = lien.on(share);
      byAccount.change(
          stake.account(share).id(),
          stake.asset().packed(),
          others -> others == null ? new Holders.One(holder) : others.with(holder));
    }
  }

  /** Does nothing if the instruction has none. */
  void limit(long number, long lapseMillis) {
    Lien lien = forget(number);
    if (lien != null) {
      note(number, lien.priority(), lien.stake(), lien.strength(), lapseMillis);
    }
  }

  /** Returns what is free again, if the instruction had a lien. */
  @Nullable ResolvedLeg drop(long number) {
    Lien lien = forget(number);
    if (lien == null) {
      return null;
    }
    ResolvedLeg stake = lien.stake();
    PairMap<Holders> byAccount = holders(lien.strength());
    for (int share = 0; share < stake.shares(); share++) {
      Waiter holder = lien.on(share);
      byAccount.change(
          stake.account(share).id(),
          stake.asset().packed(),
          all -> requireNonNull(all).without(holder));
    }
    return stake;
  }

  private Lien note(
      long number, int priority, ResolvedLeg stake, Strength strength, long lapseMillis) {
    Lien lien =
        register.add(slot -> new Lien(slot, number, priority, stake, strength, lapseMillis));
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

  @Nullable Strength strengthOf(long number) {
    Lien lien = byNumber.get(number, 0);
    return lien == null ? null : lien.strength();
  }

  boolean areOn(Account account, Asset asset) {
    return find(Strength.FIRM, account, asset) != null || areWeakOn(account, asset);
  }

  /** Whether some holder there waits only for its counterparty. */
  boolean areWeakOn(Account account, Asset asset) {
    return find(Strength.SOFT, account, asset) != null
        || find(Strength.ASKING, account, asset) != null;
  }

  /** What those of at least this strength keep from a priority. */
  long above(int priority, Strength least, Account account, Asset asset) {
    long kept = 0;
    for (Strength strength : STRENGTHS) {
      Holders found = strength.compareTo(least) < 0 ? null : find(strength, account, asset);
      kept = found == null ? kept : Seniority.plus(kept, 1, found.above(priority));
    }
    return kept;
  }

  /** The first few with firm liens. The rest are reached as those go. */
  List<Waiter> firstFirm(Account account, Asset asset) {
    Holders found = find(Strength.FIRM, account, asset);
    return found == null ? List.of() : found.stream().limit(Seniority.RIVALS).toList();
  }

  /** The first holder whose need the balance no longer covers. */
  @Nullable Waiter uncovered(Account account, Asset asset) {
    Waiter first = null;
    for (Strength strength : STRENGTHS) {
      Holders found = find(strength, account, asset);
      if (found != null) {
        first = WaitingLine.higher(first, found.firstAbove(account.balance(asset)));
      }
    }
    return first;
  }

  private @Nullable Holders find(Strength strength, Account account, Asset asset) {
    return holders(strength).get(account.id(), asset.packed());
  }

  private PairMap<Holders> holders(Strength strength) {
    return switch (strength) {
      case SOFT -> soft;
      case ASKING -> asking;
      case FIRM -> firm;
    };
  }

  long nextLapseMillis() {
    return byLapse.isEmpty() ? Agenda.NEVER : byLapse.first().lapseMillis();
  }

  /** The number of the instruction whose lien lapses then. */
  long nextToLapse() {
    return byLapse.first().number();
  }
}
