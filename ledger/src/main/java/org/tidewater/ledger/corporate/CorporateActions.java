package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Where the rest of the ledger meets its corporate actions. With none, each call is one test. */
public final class CorporateActions implements RecordDates {
  /** Reads ask the parent from this long before a payment time, in case this clock is slow. */
  private static final long SYNC_LEAD_MILLIS = 60_000;

  /** Nothing tells it when a rebuild's doubt ends, so it looks again this often. */
  private static final long LOOK_MILLIS = 1_000;

  /** A review visits every open action, so it waits a millisecond for each so many of them. */
  private static final int ACTIONS_A_MILLI = 50;

  private final Context context;
  private final Book book;
  private final CheckedSecurities checked;
  private final Watch watch;
  private final Retention retention;
  private final Register register;
  private final Notices notices;
  private final Depository depository;
  private final Till till;
  private final Certainty certainty;
  private final FundDebts debts;
  private final Payout payout;
  private final IncomeCash incomeCash;
  private final LatePauses latePauses;
  private final Sales sales;
  private final Collector collector;
  private final FundPayments fundPayments;
  private final MarketClaims claims;
  private final Corrections corrections;
  private final ActionReader reader;
  private long nextMillis = Timers.NEVER;

  /** From when proceeds may be on their way here. */
  private long syncFromMillis = Timers.NEVER;

  /** How many payouts waited for an operator at the last look. */
  private final CheckedNumber held = new CheckedNumber();

  /** {@code children} gives the links to those in the securities tree. */
  public CorporateActions(
      Context context,
      Book book,
      Archive archive,
      Links links,
      Supplier<List<Link>> children,
      Rebuild rebuild,
      OwnInstructions instructions) {
    this.context = context;
    this.book = book;
    checked = new CheckedSecurities(context);
    watch = new Watch(context, checked);
    retention = new Retention(context);
    register = new Register(context, book, watch, retention);
    notices = new Notices(context, links, register, children);
    depository = new Depository(context, book, register, notices);
    till = new Till(context, book);
    certainty = new Certainty(context, book, rebuild, notices, till);
    debts = new FundDebts(context, notices);
    payout = new Payout(context, book, register, notices, till, certainty, debts);
    incomeCash = new IncomeCash(context, till);
    latePauses = new LatePauses(context, book, register, payout, till);
    sales = new Sales(context, book, rebuild, till);
    collector = new Collector(context, book, rebuild, notices, till, sales, debts, instructions);
    fundPayments = new FundPayments(context, book, rebuild, register, notices, till, debts, sales);
    claims = new MarketClaims(context, archive, register);
    corrections = new Corrections(book, register, payout, certainty, checked);
    reader =
        new ActionReader(context, book, register, notices, depository, payout, till, certainty);
    rebuild.suspense().whenOneComes(this::noteInSuspense);
  }

  public ActionReader reader() {
    return reader;
  }

  public MarketClaims claims() {
    return claims;
  }

  /** The answer to a request that would change nothing, or null. */
  public @Nullable Result judge(CorporateAction request) {
    boolean isAnyones =
        request.word() instanceof CorporateAction.Correct
            || request.word() instanceof CorporateAction.Confirm
            || request.word() instanceof CorporateAction.Unread;
    if (!isAnyones && context.config().role() != Role.DEPOSITORY) {
      return new Result.Refused(Refusal.NOT_THE_DEPOSITORY, Field.NONE);
    }
    Distribution one = register.find(request.id());
    return switch (request) {
      case CorporateAction.Tried tried -> judge(tried.word());
      case CorporateAction.Announce announce -> depository.judge(announce);
      case CorporateAction.Unread unread -> refusalOf(unread, one != null);
      case CorporateAction _ when one == null ->
          new Result.Refused(Refusal.UNKNOWN_ACTION, Field.ACTION);
      case CorporateAction.Withdraw _ -> depository.judgeWithdrawal(requireNonNull(one));
      case CorporateAction.Pay pay -> depository.judgePayment(requireNonNull(one), pay.total());
      case CorporateAction.Correct correct -> corrections.judge(requireNonNull(one), correct);
      case CorporateAction.Confirm confirm -> corrections.judge(requireNonNull(one), confirm);
    };
  }

  /** If the books have changed since it was read, its sender is put off and tries again. */
  private Result refusalOf(CorporateAction.Unread word, boolean isKnown) {
    if (word.field() == Field.ACTION && !isKnown) {
      return new Result.Refused(Refusal.UNKNOWN_ACTION, Field.ACTION);
    }
    return word.field() != Field.ACTION
            && word.calendarEdition() == context.rulebook().calendarEdition()
        ? new Result.Refused(Refusal.NOT_A_BUSINESS_DAY, word.field())
        : new Result.Refused(Refusal.GROUNDS_CHANGED, Field.NONE);
  }

  public Result apply(CorporateAction request) {
    Result answer = judge(request);
    if (answer != null) {
      return answer;
    }
    Supplier<Distribution> one = () -> requireNonNull(register.find(request.id()));
    switch (request) {
      case CorporateAction.Announce announce -> take(depository.announcement(announce), true);
      case CorporateAction.Withdraw _ ->
          take(depository.next(one.get(), ActionStage.WITHDRAWN), true);
      case CorporateAction.Pay _ -> one.get().isApproved = true;
      case CorporateAction.Correct correct -> corrections.correct(one.get(), correct);
      case CorporateAction.Confirm _ -> corrections.confirm(one.get());
      case CorporateAction.Unread _ -> throw new IllegalStateException("it is always refused");
      case CorporateAction.Tried tried -> {
        return apply(tried.word());
      }
    }
    review();
    return Result.DONE;
  }

  /** Follows whatever may have replaced this calendar: a new one, or one that a loss had taken. */
  public void followCalendar(BusinessCalendar before) {
    if (context.config().role() != Role.DEPOSITORY
        || context.rulebook().calendar().equals(before)) {
      return;
    }
    for (Distribution one : register.open()) {
      Message.Notice moved = depository.movedWithItsCutOff(one, before);
      if (moved != null) {
        took(notices.replace(moved, one), one);
      }
    }
  }

  private void take(Message.Notice notice, boolean tells) {
    till.open();
    Distribution known = register.find(notice.terms().id());
    Distribution one = notices.take(notice, tells);
    if (one != null) {
      took(one, known);
    }
  }

  private void took(Distribution one, @Nullable Distribution known) {
    if (!one.equals(known)) {
      claims.heard(one);
    }
    if (context.config().role().isRoot()) {
      depository.took(one, known);
    }
    wake();
  }

  public void receive(Link sender, Message.OfActions message) {
    boolean isFromParent = sender.equals(notices.parent());
    if (!isFromParent && !notices.children().contains(sender)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    switch (message) {
      case Message.Notice notice -> hear(sender.neighbour(), notice, true);
      case Message.Proceeds proceeds when isFromParent -> {
        payout.receive(proceeds);
        wake();
      }
      case Message.Proceeds _ -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      case Message.Present ticket -> present(sender, ticket, isFromParent);
    }
  }

  /** From a link or from testimony. {@code tells} is false while this ledger is being rebuilt. */
  public void hear(LedgerName from, Message.Notice notice, boolean tells) {
    Link parent = notices.parent();
    if (parent == null ? depository.isOwn(notice) : parent.neighbour().equals(from)) {
      take(notice, tells);
    } else if (parent != null) {
      notices.noteShown(from, notice);
      wake();
    } else {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  /** A ticket binds nobody and is repeated, so one that cannot go on is dropped. */
  private void present(Link sender, Message.Present ticket, boolean isFromParent) {
    Asset currency = Vouchers.currencyOf(ticket.leg().asset());
    if (context.config().role() == Role.INSTITUTION) {
      if (!isFromParent) {
        collector.pay(sender.neighbour(), ticket);
      } else if (currency != null && !context.config().isFund()) {
        collector.buy(ticket, currency);
      }
    } else if (isFromParent) {
      // The depository has named a custodian, which holds no cash.
      context.raise(Alarm.PAYING_AGENT_SHORT);
    } else if (currency != null
        && book.omnibusOf(sender.neighbour()).balance(ticket.leg().asset())
            >= ticket.leg().amount().units()) {
      Link next =
          context.config().role().isRoot()
              ? depository.payerOf(ticket.leg().asset())
              : notices.parent();
      if (next != null && notices.carries(next) && !next.isCongested(context.limits())) {
        next.send(ticket);
      }
    }
  }

  /** What it can tell a neighbour that is being rebuilt. Only the depository needs hearsay. */
  public List<Message.Notice> testify(Link asker, boolean rootIsLost) {
    boolean isParent = asker.equals(notices.parent());
    if (!isParent && !notices.children().contains(asker)) {
      return List.of();
    }
    return Stream.concat(
            register.all().values().stream().map(one -> one.notice),
            isParent && rootIsLost ? notices.shown() : Stream.empty())
        .toList();
  }

  /** That neighbour has said what it speaks. */
  public void heardLevelOf(Link link) {
    if (till.isOpen() && notices.children().contains(link)) {
      notices.catchUp(link);
      wake();
    }
  }

  /** That link has lost messages, and carries work again. */
  public void reopened(Link link) {
    notices.forget(link.neighbour());
    if (till.isOpen()) {
      wake();
    }
  }

  /** The books have gone back, and are about to serve. */
  public void noteLoss() {
    watch.noteLoss(register.open());
    for (Distribution one : register.open()) {
      one.isApproved = false; // It may have been withdrawn since.
      if (depository.mayHaveLostAMoveOf(one)) {
        one.doubt(Distribution.Doubt.SETTLEMENTS);
      }
      one.isRedone |= context.loss().isRebuilt() && one.stage() == ActionStage.DUE;
      wake();
    }
  }

  /** The books are those of 0.6.0 or earlier, and have just been opened. */
  public void takeOver() {
    watch.takeOver(register.all().values());
  }

  private void noteInSuspense(HashLock hash) {
    if (till.isOpen() && !context.config().role().isHub()) {
      sales.noteInSuspense(hash);
      wake();
    }
  }

  /** Follows every posting, in the command that makes it. */
  public void posted(Account account, Asset asset, long amount, long balance, Cause cause) {
    if (asset.tree() == Tree.SECURITIES && !Vouchers.isOne(asset)) {
      watch.noteTimeOf(cause);
      Collection<Distribution> its = register.on(asset);
      if (its != null) {
        follow(its, account, amount, balance, cause);
      }
    } else if (till.isIncome(account)) {
      postedToIncome(asset, amount, cause);
    }
  }

  private void follow(
      Collection<Distribution> its, Account account, long amount, long balance, Cause cause) {
    for (Distribution one : its) {
      boolean isAfter = register.isAfterRecord(one, cause);
      register.change(one, () -> one.positions().posted(account, amount, balance, isAfter));
    }
  }

  private void postedToIncome(Asset asset, long amount, Cause cause) {
    Cause.Proof proof = cause.proof();
    if (asset.tree() == Tree.SECURITIES) {
      sales.posted(asset, amount, cause);
      collector.posted(asset, amount);
    } else if (cause.kind() == Cause.Kind.TRANSFER && proof != null) {
      fundPayments.posted(proof, amount, requireNonNull(cause.receipt()).rebuilt());
    }
    wake();
  }

  @Override
  public boolean hasAny() {
    return register.followsAny();
  }

  @Override
  public boolean follows(Asset security) {
    return register.on(security) != null;
  }

  @Override
  public boolean isInClaimPeriod(Asset security) {
    return claims.isInClaimPeriod(security);
  }

  @Override
  public boolean hasRecordSince(Asset security, long millis) {
    Collection<Distribution> its = register.on(security);
    return its != null
        && its.stream()
            .mapToLong(one -> one.terms().recordMillis())
            .anyMatch(record -> millis <= record && record < context.nowMillis());
  }

  @Override
  public void finished(ClientId client, Instruction trade) {
    claims.finished(client, trade);
  }

  @Override
  public boolean admits(Asset security, long cutoffMillis) {
    return register.admits(security, cutoffMillis);
  }

  @Override
  public void closedUpTo(long watermarkMillis) {
    if (depository.hasRecordUpTo(watermarkMillis)) {
      depository.recordUpTo(watermarkMillis).forEach(notice -> take(notice, true));
    }
  }

  /** The child's own position may be unknown yet, so this is all that is left to pay. */
  @Override
  public long mayHaveCredited(LedgerName child, Asset voucher) {
    return register.open().stream()
        .filter(one ->
            one.voucher().equals(voucher)
                && !one.hasPaid(child)
                && (one.stage() != ActionStage.ANNOUNCED
                    || one.terms().recordMillis() <= context.nowMillis()))
        .mapToLong(till::left)
        .reduce(0, Collector::sum);
  }

  /**
   * Whether this child may have a position in an action that has yet to pay it, or is to pay one.
   */
  public boolean owes(LedgerName child) {
    Account omnibus = book.omnibusOf(child);
    return register.open().stream()
            .anyMatch(one ->
                !one.hasPaid(child)
                    && (one.positions().of(omnibus) != 0 || one.doubtsSettlements()))
        || (context.config().role() == Role.DEPOSITORY && depository.countsOn(child));
  }

  @Override
  public boolean mayDiffer(Asset voucher) {
    return register.mayDiffer(voucher, requireNonNull(notices.parent()).restarts());
  }

  @Override
  public boolean hasPaidLately() {
    return latePauses.hasAny();
  }

  @Override
  public long payoutThatFunded(
      AccountPath account, Asset asset, long sinceMillis, long spareUnits) {
    return latePauses.payoutThatFunded(account, asset, sinceMillis, spareUnits);
  }

  @Override
  public boolean isIncome(AccountPath account) {
    return till.isIncome(account);
  }

  private void wake() {
    nextMillis = Math.min(nextMillis, context.nowMillis() + register.openCount() / ACTIONS_A_MILLI);
  }

  public long nextTimerMillis() {
    return Math.min(nextMillis, claims.nextTimerMillis());
  }

  public void runTimers() {
    claims.runTimers();
    if (nextMillis <= context.nowMillis()) {
      review();
    }
  }

  /** Does all that can be done, from the state alone, so it does not matter what has woken it. */
  private void review() {
    long nowMillis = context.nowMillis();
    register.tidy();
    notices.children().forEach(notices::catchUp);
    boolean looksAgain = !notices.passShownUp();
    long dueMillis = Math.min(register.nextTimerMillis(), awaitPayments());
    boolean collects = context.config().role() == Role.INSTITUTION && till.isOpen();
    boolean mayLackSales = false;
    if (collects) {
      mayLackSales = !sales.placeStrays(register.open());
      looksAgain |= !fundPayments.placeStrays(register.open()) || mayLackSales;
      mayLackSales |=
          register.open().stream().anyMatch(one -> one.isRedone && !payout.hasProceeds(one));
    } else if (context.config().role() == Role.DEPOSITORY) {
      looksAgain |= !sales.handDownPurchases(depository::payerOf);
    }
    List<Distribution> due = due();
    latePauses.follow(incomeCash.setCashAside(due, mayLackSales));
    long askMillis = collects ? collector.run(due, mayLackSales) : Timers.NEVER;
    dueMillis = Math.min(dueMillis, Math.max(askMillis, nowMillis + due.size() / ACTIONS_A_MILLI));
    dueMillis = Math.min(dueMillis, Math.min(payout.run(due), latePauses.tidy()));
    held.set(0);
    for (Distribution one : due()) {
      Wait wait = payout.whyWaiting(one);
      held.add(wait != null && wait.needsOperator() ? 1 : 0);
      looksAgain |= wait != null && wait != Wait.CASH;
    }
    nextMillis = Math.min(dueMillis, looksAgain ? nowMillis + LOOK_MILLIS : Timers.NEVER);
    nextMillis = Math.min(nextMillis, register.nextTimerMillis());
  }

  /** Those whose proceeds this ledger has yet to pay out, the earliest first. */
  private List<Distribution> due() {
    return register.open().stream()
        .filter(payout::hasProceeds)
        .sorted(Comparator.comparingLong(one -> one.terms().paymentMillis()))
        .toList();
  }

  /** The depository pays those whose time has come. Returns the next time that matters. */
  private long awaitPayments() {
    long nowMillis = context.nowMillis();
    long dueMillis = Timers.NEVER;
    syncFromMillis = Timers.NEVER;
    for (Distribution one : register.open()) {
      long paymentMillis = one.terms().paymentMillis();
      if (one.isApproved && one.stage() == ActionStage.RECORDED) {
        if (paymentMillis <= nowMillis) {
          take(depository.next(one, ActionStage.DUE), true);
        } else {
          dueMillis = Math.min(dueMillis, paymentMillis);
        }
      } else if (awaitsProceeds(one)) {
        syncFromMillis = Math.min(syncFromMillis, paymentMillis - SYNC_LEAD_MILLIS);
      }
    }
    return syncFromMillis > nowMillis ? Math.min(dueMillis, syncFromMillis) : dueMillis;
  }

  private boolean awaitsProceeds(Distribution one) {
    return !payout.hasProceeds(one) && notices.parent() != null && !context.config().isFund();
  }

  /** A position of zero earns nothing, and a SYNC would tell the parent that somebody reads. */
  private boolean mayBeCredited(Distribution one) {
    return one.terms().paymentMillis() - SYNC_LEAD_MILLIS <= context.nowMillis()
        && awaitsProceeds(one)
        && (one.positions().sum() != 0 || one.doubtsSettlements());
  }

  /**
   * Rule 11: proceeds come with no record open, so a read here asks the parent while they may be
   * due. That SYNC need go no further, since nobody has told of what the parent has yet to credit.
   */
  public @Nullable LedgerName syncTarget(Tree tree) {
    Link parent =
        tree == Tree.SECURITIES
                && context.nowMillis() >= syncFromMillis
                && register.stream().anyMatch(this::mayBeCredited)
            ? notices.parent()
            : null;
    return parent == null ? null : parent.neighbour();
  }

  /** Whether these balances may lack vouchers that lost books had, and that a neighbour shows. */
  public boolean mayLackVouchers(@Nullable AccountPath account, Predicate<Asset> assets) {
    if (context.loss().epoch() == 0 || context.config().isFund()) {
      return false;
    }
    LedgerName child = account != null && account.isOmnibus() ? account.child() : null;
    return (child != null && context.aftermath().withholds(child, assets))
        || register.open().stream()
            .anyMatch(one ->
                one.isRedone
                    && assets.test(one.voucher())
                    && (child != null
                        ? context.config().role() != Role.INSTITUTION && !one.hasPaid(child)
                        : !payout.hasProceeds(one)
                            && (account == null || account.contains(till.incomePath()))));
  }

  /** It follows from this state, so clearing alarms does not end it. */
  public Map<Alarm, Long> standingAlarms() {
    return held.get() == 0 ? Map.of() : Map.of(Alarm.PAYOUT_HELD, held.get());
  }

  public long heapBytes() {
    return register.heapBytes() + notices.heapBytes() + claims.heapBytes() + checked.heapBytes();
  }

  /** They follow the book and the suspense. */
  public List<Section> sections() {
    return List.of(
        new Section(
            "corporate-actions",
            () -> Frozen.inOrder(register.freeze(), Frozen.copyOf(this::write)),
            this::restore),
        retention.section(),
        Section.flat(
            "action-times",
            out -> {
              checked.write(out);
              depository.writeOvertakenPayments(out);
            },
            in -> {
              checked.restore(in);
              depository.restoreOvertakenPayments(in);
            }),
        claims.section());
  }

  private void write(ByteWriter out) {
    notices.write(out.writeLong(nextMillis).writeLong(syncFromMillis).writeLong(held.get()));
    depository.write(out);
    till.write(out);
    payout.write(out);
    collector.write(out);
    sales.write(out);
    latePauses.write(out);
  }

  private void restore(ByteReader in) {
    register.restore(in);
    debts.restore(register);
    claims.restored();
    nextMillis = in.readLong();
    syncFromMillis = in.readLong();
    held.set(in.readLong());
    notices.restore(in);
    depository.restore(in);
    till.restore(in);
    payout.restore(in);
    collector.restore(in);
    sales.restore(in);
    latePauses.restore(in);
  }
}
