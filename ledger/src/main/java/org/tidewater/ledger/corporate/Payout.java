package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Pays each child its share at once, and this ledger's own accounts in a paced pass. */
final class Payout {
  /** Each is one action's share for one account or child. */
  static final int STEPS_AT_ONCE = 2_000;

  static final long STEP_MILLIS = 10;

  private record Holder(AccountPath path, Account account) {}

  private final Context context;
  private final Book book;
  private final Register register;
  private final Notices notices;
  private final Till till;
  private final Certainty certainty;
  private final FundDebts debts;

  /** For the pass that is under way. */
  private @Nullable Holders holders;

  /** The last account that the pass has paid. */
  private @Nullable AccountPath cursor;

  private long nextStepMillis;

  /** What is left of this turn's steps. */
  private int steps;

  Payout(
      Context context,
      Book book,
      Register register,
      Notices notices,
      Till till,
      Certainty certainty,
      FundDebts debts) {
    this.context = context;
    this.book = book;
    this.register = register;
    this.notices = notices;
    this.till = till;
    this.certainty = certainty;
    this.debts = debts;
  }

  /**
   * Rule 12 for a corporate action: the same word again changes nothing, and another is an alarm.
   */
  void receive(Message.Proceeds proceeds) {
    Distribution one = register.find(proceeds.action());
    long position = proceeds.position().units();
    if (one == null) {
      return; // It has been paid and forgotten.
    }
    one.toldAtRestarts = requireNonNull(notices.parent()).restarts();
    if (one.stage() != ActionStage.DUE) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    } else if (one.toldPosition != Distribution.UNTOLD && one.secret == null) {
      if (one.toldPosition != position) {
        register.dispute(one.voucher());
      }
      return;
    }
    long units = one.terms().proceedsOf(position);
    Asset voucher = one.voucher();
    if (context.config().isFund()) {
      one.secret = units == 0 ? null : proceeds.secret();
    } else if (units >= Long.MAX_VALUE - book.total(voucher)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    } else {
      till.credit(
          till.income(),
          voucher,
          units,
          Till.causeOf(one, till.incomePath(), context.messagePosition(), 0));
    }
    one.toldPosition = position;
  }

  /** Whether the proceeds are this ledger's to pay out, be they vouchers or cash on its way. */
  boolean hasProceeds(Distribution one) {
    return one.stage() == ActionStage.DUE
        && (context.config().role().isRoot() || one.toldPosition != Distribution.UNTOLD);
  }

  /** Pays what it can. Returns when it could next do more, if nothing else were to happen. */
  long run(List<Distribution> due) {
    long nowMillis = context.nowMillis();
    if (due.isEmpty() || nowMillis < nextStepMillis) {
      return due.isEmpty() ? Timers.NEVER : nextStepMillis;
    }
    steps = STEPS_AT_ONCE;
    long nextMillis = Timers.NEVER;
    List<Link> children = notices.children();
    boolean passIsIdle = due.stream().noneMatch(one -> one.pass == Distribution.Pass.UNDER_WAY);
    for (Distribution one : due) {
      if (isInstitution() && nowMillis <= one.terms().recordMillis()) {
        // By this ledger's slow clock, an internal attempt from before then may still be open.
        nextMillis = Math.min(nextMillis, one.terms().recordMillis() + 1);
      } else if (one.isFunded() && steps > 0) {
        children.forEach(child -> pay(one, child));
        if (one.pass == Distribution.Pass.TO_COME) {
          beginPass(one, passIsIdle);
        }
      }
    }
    boolean walks =
        walk(due.stream().filter(one -> one.pass == Distribution.Pass.UNDER_WAY).toList());
    due.forEach(one -> endIfPaid(one, children));
    if (walks || steps <= 0) {
      nextStepMillis = nowMillis + STEP_MILLIS;
      return nextStepMillis;
    }
    return nextMillis;
  }

  /** A ledger that held nothing has nothing to be unsure of. */
  private boolean heldNothing(Distribution one) {
    return one.toldPosition == 0;
  }

  private void pay(Distribution one, Link child) {
    LedgerName name = child.neighbour();
    if (one.children.containsKey(name)
        || (!heldNothing(one) && certainty.ofChild(one, child) != null)) {
      return;
    }
    Account omnibus = book.omnibusOf(name);
    long position = heldNothing(one) ? 0 : one.positions().of(omnibus);
    long units = one.terms().proceedsOf(position);
    Asset asset = till.paidIn(one);
    if (units > 0 && isInstitution()) {
      debts.add(one, name);
    } else if (units > till.available(asset)) {
      return;
    } else if (units > 0) {
      till.takeOut(one, asset, units);
      till.credit(omnibus, asset, units, Till.causeOf(one, omnibus.path(), 0, child.sent() + 1));
      omnibus.markPosted(asset, child.sent() + 1);
    }
    steps--;
    register.change(one, () -> one.children.put(name, position));
    if (notices.hasTold(child)) {
      notices.sendProceeds(one, child);
    }
  }

  /** One pass serves all the actions that are ready when it begins. */
  private void beginPass(Distribution one, boolean passIsIdle) {
    if (heldNothing(one)) {
      one.pass = Distribution.Pass.DONE;
    } else if (certainty.ofAccounts(one) == null) {
      if (certainty.ownPosition(one) == 0) {
        one.pass = Distribution.Pass.DONE;
      } else if (passIsIdle) {
        one.pass = Distribution.Pass.UNDER_WAY;
      }
    }
  }

  /** Returns whether it has taken a step, after which another action may be ready for a pass. */
  private boolean walk(List<Distribution> served) {
    if (served.isEmpty() || !hasRoom()) {
      return false;
    }
    holders = holders != null ? holders : new Holders(served, context.salt());
    holders.catchUp();
    int most = Math.max(1, steps);
    List<AccountPath> paths = book.paths(null, cursor, most);
    Map<ActionId, List<Holder>> owed = new TreeMap<>();
    int visited = 0;
    for (int left = most; left > 0 && visited < paths.size(); visited++) {
      Holder holder = new Holder(paths.get(visited), book.get(paths.get(visited)));
      List<Distribution> its = holder.path().isOmnibus() ? List.of() : holders.of(holder.account());
      its.forEach(one -> owed.computeIfAbsent(one.id(), _ -> new ArrayList<>()).add(holder));
      left -= Math.max(its.size(), holders.stepsFor(holder.account()));
    }
    served.forEach(one -> pay(one, owed.getOrDefault(one.id(), List.of())));
    cursor = visited == paths.size() && visited < most ? null : paths.get(visited - 1);
    if (cursor == null) {
      served.forEach(one -> one.pass = Distribution.Pass.DONE);
      holders = null;
    }
    return true;
  }

  /** A credit may open a holding, and the pass must leave room to trade in, as accounts do. */
  private boolean hasRoom() {
    return context.memory().hasRoomForAccount();
  }

  private void pay(Distribution one, List<Holder> owed) {
    Asset asset = till.paidIn(one);
    long left = Math.min(till.left(one), till.available(asset));
    long[] shares = new long[owed.size()];
    long sum = 0;
    for (int place = 0; place < shares.length; place++) {
      long share = one.terms().proceedsOf(one.positions().of(owed.get(place).account()));
      shares[place] = Math.min(share, left - sum);
      sum += shares[place];
      if (shares[place] < share) {
        // A settlement that nobody knew of has come to light since the pass began.
        context.raise(Alarm.PROCEEDS_DIFFER);
      }
    }
    till.takeOut(one, asset, sum);
    if (sum > 0) {
      // So that a trade which this funds takes its pause, and does not time the pass.
      context.recentCredits().returned(asset, context.nowMillis());
    }
    for (int place = 0; place < shares.length; place++) {
      if (shares[place] > 0) {
        Holder holder = owed.get(place);
        till.credit(holder.account(), asset, shares[place], Till.causeOf(one, holder.path(), 0, 0));
      }
    }
  }

  boolean hasPassed(Distribution one, AccountPath account) {
    return one.pass == Distribution.Pass.DONE
        || (one.pass == Distribution.Pass.UNDER_WAY
            && cursor != null
            && account.compareTo(cursor) <= 0);
  }

  /** What rounding has left goes to {@code fractions}, and never leaves by itself. */
  private void endIfPaid(Distribution one, List<Link> children) {
    if (one.pass == Distribution.Pass.DONE
        && children.stream().allMatch(child -> one.hasPaid(child.neighbour()))) {
      Asset asset = till.paidIn(one);
      long units = Math.min(till.left(one), till.available(asset));
      AccountPath fractions = till.fractionsPath();
      till.takeOut(one, asset, units);
      till.credit(book.get(fractions), asset, units, Till.causeOf(one, fractions, 0, 0));
      register.end(one);
    }
  }

  /** Why one that has its proceeds is not being paid, or null. An operator's part comes first. */
  @Nullable Wait whyWaiting(Distribution one) {
    List<Wait> waits = new ArrayList<>();
    if (!heldNothing(one)) {
      waits.add(one.pass == Distribution.Pass.TO_COME ? certainty.ofAccounts(one) : null);
      notices.children().stream()
          .filter(child -> !one.children.containsKey(child.neighbour()))
          .forEach(child -> waits.add(certainty.ofChild(one, child)));
    }
    waits.add(one.pass == Distribution.Pass.UNDER_WAY && !hasRoom() ? Wait.MEMORY : null);
    waits.add(one.isFunded() && one.fundsOwed.isEmpty() ? null : Wait.CASH);
    return waits.stream().filter(Objects::nonNull).findFirst().orElse(null);
  }

  private boolean isInstitution() {
    return context.config().role() == Role.INSTITUTION;
  }

  void write(ByteWriter out) {
    out.writeNullable(cursor, AccountPath::write).writeLong(nextStepMillis);
  }

  void restore(ByteReader in) {
    cursor = in.readNullable(AccountPath::read);
    nextStepMillis = in.readLong();
  }
}
