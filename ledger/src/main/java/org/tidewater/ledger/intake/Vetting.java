package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.attempt.Parents;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result.Refused;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.gazette.Publisher;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;

/** Checks a new order in full before anything changes. Each check gives a refusal or nothing. */
public final class Vetting {
  private static final Optional<Refused> PASSED = Optional.empty();

  /** A ticket that ends so soon is for one business day, even if midnight falls within it. */
  private static final long INTRADAY_MILLIS = 2 * 3_600_000;

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Credentials credentials;
  private final InstructionTable table;
  private final Footprint footprint;
  private final Parents parents;
  private final Pacer pacer;
  private final Days days;
  private final Naming naming;
  private final TicketNames names;

  public Vetting(
      Context context,
      Book book,
      Archive archive,
      Credentials credentials,
      InstructionTable table,
      Footprint footprint,
      Parents parents,
      Pacer pacer,
      Days days,
      Naming naming) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.credentials = credentials;
    this.table = table;
    this.footprint = footprint;
    this.parents = parents;
    this.pacer = pacer;
    this.days = days;
    this.naming = naming;
    this.names = new TicketNames(new PartyName(context.config().name().value()), naming);
  }

  /** An order that has passed, as the ledger keeps it. */
  public Order.Settle asTaken(Order.Settle order) {
    return names.resolve(order.onRoute(context.levels().ofTickets()));
  }

  /**
   * The same for a new one. With no date, only its ticket can tell the buyer that a sale was struck
   * after a record time, and so has no market claim.
   */
  Order.Settle asTakenNow(Order.Settle order) {
    Order.Settle taken = asTaken(order);
    boolean tellsItsTime =
        context.recordDates().hasAny()
            && taken.securities() != null
            && context.recordDates().isInClaimPeriod(taken.securities().asset())
            && taken.kind() == Kind.TRADE
            && taken.holdsSecret()
            && taken.byName() == null
            && !taken.date().isStated()
            && taken.level() > 0;
    return tellsItsTime
        ? taken.named(taken.names().reachedBy(ReplyKey.ofIssue(context.nowMillis())))
        : taken;
  }

  /** {@code drawn} is the hash of the secret that came with it, if it holds one. */
  Optional<Refused> check(Command.Instruct request, @Nullable HashLock drawn, long nowMillis) {
    return switch (request.order()) {
      case Order.Settle settle -> checkSettle(request, settle, drawn, nowMillis);
      case Order.Move move ->
          checkAccount(move.from(), Field.FROM)
              .or(() -> checkAccount(move.to(), Field.TO))
              .or(() -> unless(!move.from().equals(move.to()), Refusal.SAME_ACCOUNT, Field.TO))
              .or(() -> new Openings(book, archive).check(request))
              .or(() -> checkFunds(move.from(), move.leg()));
      case Order.Issue issue ->
          checkRoot(issue.account(), issue.leg())
              .or(() -> unless(!Vouchers.isOne(issue.leg().asset()), Refusal.VOUCHER, Field.ASSET))
              .or(() -> checkListed(issue.leg().asset(), Field.ASSET))
              .or(() ->
                  unless(
                      !Publisher.hasOtherDecimals(book, issue.leg().asset()),
                      Refusal.UNKNOWN_INSTRUMENT,
                      Field.ASSET))
              .or(() -> new Openings(book, archive).check(request))
              .or(() -> unless(book.hasRoomFor(issue.leg()), Refusal.TOO_LARGE, Field.AMOUNT));
      case Order.Redeem redeem ->
          checkRoot(redeem.account(), redeem.leg())
              .or(() -> checkFunds(redeem.account(), redeem.leg()));
    };
  }

  private Optional<Refused> checkSettle(
      Command.Instruct request, Order.Settle order, @Nullable HashLock drawn, long nowMillis) {
    Optional<Refused> first = checkSplit(order.securities(), Field.ISIN, Field.SECURITIES_ACCOUNT);
    first =
        first.isPresent() ? first : checkSplit(order.cash(), Field.CURRENCY, Field.CASH_ACCOUNT);
    if (first.isPresent()) {
      return first;
    } else if (!context.config().permits(order.scope())) {
      return refuse(Refusal.NOT_INTERNAL, Field.INTERNAL);
    }
    first = checkProceeds(order);
    first = first.isPresent() ? first : checkOtherSide(request, order, drawn);
    first = first.isPresent() ? first : checkRoutes(order);
    if (first.isPresent()) {
      return first;
    } else if (days.namesAClosedDay(order)
        && !inheritsItsDay(request.client(), request.reference(), order)) {
      return refuse(Refusal.NOT_A_BUSINESS_DAY, Field.SETTLEMENT_DATE);
    }
    first = checkTimes(days.timed(order, nowMillis), nowMillis);
    return first.isPresent()
        ? first
        : unless(!defersUntold(order, nowMillis), Refusal.DATE_UNTOLD, Field.SETTLEMENT_DATE);
  }

  /** What a corporate action is paying out is no client's to spend. */
  private Optional<Refused> checkProceeds(Order.Settle order) {
    Split gives = order.gives();
    for (int i = 0; gives != null && i < gives.allocations().size(); i++) {
      if (context.recordDates().isIncome(gives.allocations().get(i).account())) {
        Field field =
            gives.asset().tree() == Tree.CASH ? Field.CASH_ACCOUNT : Field.SECURITIES_ACCOUNT;
        return Optional.of(Refused.inSplit(Refusal.INCOME_ACCOUNT, field, gives, i));
      }
    }
    Split securities = order.securities();
    return unless(
        securities == null || order.cash() == null || !Vouchers.isOne(securities.asset()),
        Refusal.VOUCHER,
        Field.ISIN);
  }

  /** Whether the version that it amends, or the allegement that it accepts, has its day already. */
  private boolean inheritsItsDay(ClientId client, Reference reference, Order.Settle order) {
    InstructionRow amended = order.amendment() == 0 ? null : table.find(client, reference);
    long day = order.date().epochDay();
    return (amended != null && amended.order(Abridgement.BRIEF).date().epochDay() == day)
        || naming.allegedDate(order).epochDay() == day;
  }

  /** What it takes to find an old request's legs, and the rules that no operator can change. */
  public Optional<Refused> checkClaim(Command.Instruct request, Order.Settle order) {
    boolean isByName = order.byName() != null;
    return checkAccounts(order)
        .or(() -> checkProceeds(order))
        .or(() ->
            unless(
                context.config().permits(order.scope())
                    && (order.needsSecret()
                        ? request.secret() != null && order.ticket() == null
                        : order.ticket() != null),
                Refusal.NOTHING_TO_CLAIM,
                Field.NONE))
        .or(() ->
            unless(
                !isByName || naming.counterpartyOf(order) != null,
                Refusal.NO_CARD,
                Field.COUNTERPARTY));
  }

  /** Its other terms have passed already. */
  Optional<Refused> checkReallocation(Command.Instruct request) {
    Order.Settle order = (Order.Settle) request.order();
    InstructionRow row = requireNonNull(table.find(request.client(), request.reference()));
    boolean hasRoom =
        order.weight() <= row.weight() || footprint.weight() < context.limits().openInstructions();
    return checkAccounts(order)
        .or(() -> checkProceeds(order))
        .or(() -> unless(hasRoom, Refusal.OVERLOADED, Field.NONE));
  }

  private Optional<Refused> checkAccounts(Order.Settle order) {
    return checkAccounts(order.securities(), Field.ISIN, Field.SECURITIES_ACCOUNT)
        .or(() -> checkAccounts(order.cash(), Field.CURRENCY, Field.CASH_ACCOUNT));
  }

  /** Whether a taker would make its ticket's issuer wait for another day, and not know which. */
  private boolean defersUntold(Order.Settle order, long nowMillis) {
    long opensMillis = calendar().opensMillis(order.date());
    return opensMillis > nowMillis + INTRADAY_MILLIS
        && calendar().dayAt(opensMillis) > calendar().dayAt(nowMillis)
        && order.ticket() != null
        && !order.ticket().date().isStated();
  }

  private Optional<Refused> checkSplit(
      @Nullable Split split, Field assetField, Field accountField) {
    Optional<Refused> refused = checkAccounts(split, assetField, accountField);
    return split == null || refused.isPresent() ? refused : checkListed(split.asset(), assetField);
  }

  private Optional<Refused> checkAccounts(
      @Nullable Split split, Field assetField, Field accountField) {
    if (split == null) {
      return PASSED;
    }
    if (!context.config().role().isIn(split.asset().tree())) {
      return refuse(Refusal.ASSET_NOT_HELD_HERE, assetField);
    }
    List<Allocation> allocations = split.allocations();
    for (int i = 0; i < allocations.size(); i++) {
      Refusal reason = book.whyUnusable(allocations.get(i).account());
      if (reason != null) {
        return Optional.of(Refused.inSplit(reason, accountField, split, i));
      }
    }
    return PASSED;
  }

  private Optional<Refused> checkAccount(AccountPath account, Field field) {
    return Optional.ofNullable(book.whyUnusable(account)).map(reason -> new Refused(reason, field));
  }

  private Optional<Refused> checkFunds(AccountPath account, Leg leg) {
    return checkListed(leg.asset(), Field.ASSET)
        .or(() ->
            unless(!context.recordDates().isIncome(account), Refusal.INCOME_ACCOUNT, Field.FROM))
        .or(() ->
            unless(
                ResolvedLeg.of(book.get(account), leg).isFunded(),
                Refusal.INSUFFICIENT_BALANCE,
                Field.AMOUNT));
  }

  private Optional<Refused> checkRoot(AccountPath account, Leg leg) {
    Role role = context.config().role();
    return unless(role.isRoot() && role.isIn(leg.tree()), Refusal.NOT_A_ROOT, Field.ASSET)
        .or(() -> checkAccount(account, Field.ACCOUNT));
  }

  private Optional<Refused> checkRoutes(Order.Settle order) {
    Ticket theirs = order.ticket();
    Refusal reason =
        context.levels().whyNot(order.kind(), theirs == null ? Dialect.LAST_LEVEL : theirs.level());
    return reason == null
        ? PASSED
        : refuse(reason, reason == Refusal.THEIR_ROUTE_TOO_OLD ? Field.TICKET : Field.NONE);
  }

  private Optional<Refused> checkTimes(Order.Settle order, long nowMillis) {
    long expiryMillis = context.headroom().expiryMillis(order.scope(), order.deadline());
    if (nowMillis >= expiryMillis) {
      return refuse(Refusal.DEADLINE_TOO_NEAR, Field.DEADLINE);
    } else if (!context.ladder().admits(nowMillis, order.deadline())) {
      return refuse(Refusal.DEADLINE_TOO_FAR, Field.DEADLINE);
    } else if (calendar().opensMillis(order.date()) >= expiryMillis) {
      return refuse(Refusal.DATE_TOO_LATE, Field.SETTLEMENT_DATE);
    }
    return checkRoom(order);
  }

  private Optional<Refused> checkListed(Asset asset, Field field) {
    InstrumentList list = context.rulebook().instruments();
    if (!list.isWhole() && asset.decimals() > 0 && list.find(asset) == null) {
      return refuse(Refusal.UNLISTED_FRACTION, field);
    }
    if (!list.isWhole() || asset.tree() == Tree.CASH || Vouchers.isOne(asset)) {
      return PASSED;
    }
    Instrument listed = list.find(asset);
    return listed == null
        ? refuse(Refusal.UNKNOWN_INSTRUMENT, field)
        : unless(listed.asset().equals(asset), Refusal.JUST_LISTED, Field.NONE);
  }

  private BusinessCalendar calendar() {
    return context.rulebook().calendar();
  }

  private Optional<Refused> checkRoom(Order.Settle order) {
    return unless(
        footprint.weight() < context.limits().openInstructions()
            && pacer.admits(order, Pacer.Ahead.NOTHING, context.nowMillis())
            && parents.hasRoomToExpect(order),
        Refusal.OVERLOADED,
        Field.NONE);
  }

  private Optional<Refused> checkOtherSide(
      Command.Instruct request, Order.Settle order, @Nullable HashLock drawn) {
    if (order.byName() != null) {
      return checkByName(request, order);
    } else if (names.namesRevoked(order)) {
      return refuse(Refusal.COUNTERPARTY_REVOKED, Field.COUNTERPARTY);
    }
    return order.holdsSecret() ? checkSecret(order, drawn) : checkTicket(request.client(), order);
  }

  private Optional<Refused> checkByName(Command.Instruct request, Order.Settle order) {
    if (order.ticket() != null) {
      return refuse(Refusal.TICKET_BY_NAME, Field.TICKET);
    } else if (order.scope().isInternal()) {
      return refuse(Refusal.INTERNAL_BY_NAME, Field.INTERNAL);
    }
    Counterparty other = naming.counterpartyOf(order);
    if (other == null) {
      String name = requireNonNull(order.names().counterparty()).value();
      return refuse(
          isInThisInstitution(name) ? Refusal.INTERNAL_BY_NAME : Refusal.NO_CARD,
          Field.COUNTERPARTY);
    } else if (other.isInside()) {
      return refuse(Refusal.INTERNAL_BY_NAME, Field.COUNTERPARTY);
    }
    Refusal reason =
        other.isLive()
            ? context.levels().whyNot(order.kind(), other.level())
            : Refusal.COUNTERPARTY_REVOKED;
    return reason != null
        ? refuse(reason, Field.COUNTERPARTY)
        : checkAllegement(request, order, other);
  }

  private boolean isInThisInstitution(String name) {
    LedgerConfig config = context.config();
    Branch branch = config.branch(Tree.SECURITIES);
    Stream<LedgerName> funds = branch == null ? Stream.empty() : branch.children().stream();
    return Stream.concat(
            Stream.of(config.name()), config.isFund() ? config.neighbours().stream() : funds)
        .anyMatch(ledger -> PartyName.areSame(ledger.value(), name));
  }

  /** A desk is not told which term differs, or it could probe for other desks' trades. */
  private Optional<Refused> checkAllegement(
      Command.Instruct request, Order.Settle order, Counterparty other) {
    long allegement = requireNonNull(order.byName()).allegement();
    if (allegement == 0) {
      return PASSED;
    }
    InstructionRow amended = table.find(request.client(), request.reference());
    List<Field> differences =
        naming
            .matching()
            .allegements()
            .differences(
                other.number(),
                allegement,
                MatchTerms.of(order),
                amended == null ? 0 : amended.number());
    if (differences == null
        || (!differences.isEmpty() && !credentials.subtreeOf(request.client()).isWhole())) {
      return refuse(Refusal.UNKNOWN_ALLEGEMENT, Field.ALLEGEMENT);
    }
    if (differences.isEmpty()
        && order.amendment() == 0
        && naming.matching().allegements().isDisputed(other.number(), allegement)) {
      return refuse(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT);
    }
    return differences.isEmpty()
        ? PASSED
        : refuse(Refusal.ALLEGEMENT_DIFFERS, differences.getFirst());
  }

  private Optional<Refused> checkSecret(Order.Settle order, @Nullable HashLock drawn) {
    return unless(order.ticket() == null, Refusal.TICKET_UNEXPECTED, Field.TICKET)
        .or(() -> unless(drawn != null && !wasDrawnHere(drawn), Refusal.BAD_SECRET, Field.NONE));
  }

  private Optional<Refused> checkTicket(ClientId client, Order.Settle order) {
    Ticket theirs = order.ticket();
    if (theirs == null) {
      return refuse(Refusal.TICKET_REQUIRED, Field.TICKET);
    }
    Ticket ours = order.ticketFor(theirs.hash());
    return compare(ours.securities(), theirs.securities(), Field.ISIN, Field.QUANTITY)
        .or(() -> compare(ours.cash(), theirs.cash(), Field.CURRENCY, Field.AMOUNT))
        // Before the deadline, which a client that states a date may have left to follow from it.
        .or(() ->
            unless(
                theirs.date().agreesWith(order.date()), Refusal.OTHER_DAY, Field.SETTLEMENT_DATE))
        .or(() ->
            unless(
                names.isFromCounterparty(order, theirs), Refusal.OTHER_ISSUER, Field.COUNTERPARTY))
        .or(() ->
            unless(names.isForThisSide(order, theirs), Refusal.OTHER_TAKER, ownNameField(order)))
        .or(() -> unless(names.canTellWhoseItIs(order, theirs), Refusal.TAKER_UNNAMED, Field.PARTY))
        .or(() ->
            unless(
                ours.deadline().equals(theirs.deadline()), Refusal.TICKET_MISMATCH, Field.DEADLINE))
        .or(() ->
            unless(ours.internal() == theirs.internal(), Refusal.TICKET_MISMATCH, Field.INTERNAL))
        // Its custodian would otherwise watch this ledger trade with itself.
        .or(() ->
            unless(
                theirs.internal() || !wasDrawnHere(theirs.hash()),
                Refusal.OWN_TICKET,
                Field.TICKET))
        .or(() ->
            unless(!knowsIsTaken(client, theirs.hash()), Refusal.TICKET_IN_USE, Field.TICKET));
  }

  /** A client that goes by its ledger's name need not have sent it. */
  private Field ownNameField(Order.Settle order) {
    PartyName own = order.names().party();
    return own != null && own.value().equals(context.config().name().value())
        ? Field.TICKET
        : Field.PARTY;
  }

  private static Optional<Refused> compare(
      @Nullable Leg ours, @Nullable Leg theirs, Field assetField, Field amountField) {
    boolean sameAsset =
        ours != null
            && theirs != null
            && ours.asset().inWholeUnits().equals(theirs.asset().inWholeUnits());
    return unless(
        Objects.equals(ours, theirs),
        Refusal.TICKET_MISMATCH,
        sameAsset ? amountField : assetField);
  }

  private boolean wasDrawnHere(HashLock hash) {
    return naming.hasPlayed(hash, true);
  }

  /** A desk is told only of its own use of a ticket. */
  private boolean knowsIsTaken(ClientId client, HashLock hash) {
    boolean seesAll = credentials.subtreeOf(client).isWhole();
    return table.firstPlayer(hash, false, row -> seesAll || row.client().equals(client)) != null
        || (seesAll ? archive.hasPlayed(hash, false) : archive.hasPlayed(client, hash, false));
  }

  /** Whether an order that has passed its checks is to be {@link InstructionRow#isShadowed}. */
  boolean isShadowed(ClientId client, HashLock hash) {
    return table.firstPlayer(hash, false, _ -> true) != null
        || (!credentials.subtreeOf(client).isWhole() && archive.hasPlayed(hash, false));
  }

  private static Optional<Refused> unless(boolean holds, Refusal reason, Field field) {
    return holds ? PASSED : refuse(reason, field);
  }

  private static Optional<Refused> refuse(Refusal reason, Field field) {
    return Optional.of(new Refused(reason, field));
  }
}
