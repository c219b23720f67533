package org.tidewater.ledger;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RunningDigest;
import org.tidewater.ledger.corporate.CorporateActions;
import org.tidewater.ledger.gazette.Gazette;
import org.tidewater.ledger.gazette.Publisher;
import org.tidewater.ledger.intake.Reception;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.operate.Restrictions;
import org.tidewater.ledger.operate.Roster;
import org.tidewater.ledger.operate.Succession;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.recovery.LostWork;
import org.tidewater.ledger.recovery.Precautions;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.trade.Parties;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** A ledger's parts, wired together. Every role has the same, and some stay empty. */
final class Parts {
  final RunningDigest digest = new RunningDigest();
  final Context context;
  final Links links;
  final Lag lag;
  final Succession succession;
  final Counterparties counterparties;
  final Book book;
  final Trees trees;
  final Roster roster;
  final Gazette gazette;
  final Shelf shelf;
  final Journal journal;
  final Archive archive;
  final Parties parties;
  final Recovery recovery;
  final Reception reception;
  final LostWork lostWork;
  final Precautions precautions;
  final Suspense suspense;
  final Rebuild rebuild;
  final CorporateActions actions;

  Parts(LedgerConfig config, Shelf shelf, Salt salt) {
    this.shelf = shelf;
    context = new Context(config, salt);
    links = new Links(config.neighbours(), digest, context.seals());
    lag = new Lag(context, links);
    succession = new Succession(context.levels(), links, this::tradesByName);
    counterparties = new Counterparties(context, links, () -> lag.millis(Route.TRADE));
    book = new Book(salt, this::changed, this::posted);
    journal = new Journal(context, book, shelf);
    trees = new Trees(context, links, lag, counterparties.mailbox(), book, this::owner);
    archive = new Archive(context, book, shelf);
    roster = new Roster(config, links, (tree, child) -> trees.addChild(tree, links.get(child)));
    gazette = new Gazette(context, links, child -> roster.hasChild(Tree.SECURITIES, child));
    recovery = new Recovery(context, links, trees, roster, () -> counterparties.count() > 0);
    Restrictions restrictions =
        new Restrictions(context, links, recovery, trees::withdrawExpects, this::whyNotEmpty);
    suspense = new Suspense(context, book);
    rebuild = new Rebuild(context, links, book, recovery, suspense, new PartsInRebuild(this));
    parties =
        new Parties(
            context,
            book,
            archive,
            journal,
            trees::relay,
            lag,
            counterparties,
            restrictions,
            roster,
            new Publisher(context, book, gazette),
            rebuild,
            own ->
                new CorporateActions(
                    context, book, archive, links, trees::holdersOfSecurities, rebuild, own));
    actions = parties.actions();
    context.heed(actions);
    reception = parties.reception();
    lostWork = parties.lostWork();
    precautions = parties.precautions();
    context.memory().measureBy(this::usedBytes, book::heapBytes);
    context.whenALimitRises(trees::adviseChildren);
  }

  /** Whether it, or a ledger below it, has a card's door open and takes work. */
  private boolean tradesByName() {
    return counterparties.mailbox().size() > 0 && !context.closures().isDraining();
  }

  private @Nullable Refusal whyNotEmpty(LedgerName child) {
    if (trees.holdsAnything(child)) {
      return Refusal.CHILD_HOLDS;
    } else if (trees.hasOpenRecords(child)) {
      return Refusal.CHILD_HAS_WORK;
    }
    return rebuild.mayOwe(child) || actions.owes(child) ? Refusal.CHILD_IS_OWED : null;
  }

  long usedBytes() {
    return book.heapBytes()
        + context.recentCredits().heapBytes()
        + parties.heapBytes()
        + trees.heapBytes()
        + links.heapBytes()
        + gazette.heapBytes()
        + actions.heapBytes()
        + counterparties.heapBytes()
        + reception.proposals().heapBytes()
        + reception.credentials().heapBytes()
        + reception.pools().heapBytes()
        + archive.heapBytes();
  }

  void advanceTo(long timeMillis) {
    context.advanceTo(timeMillis);
    archive.followClock();
    journal.followClock();
    reception.credentials().followClock();
  }

  /** The first timer of any trade, transfer or note, or now if a neighbour is owed a SPEAKS. */
  long nextWorkMillis() {
    if (succession.hasNews() || lostWork.owesWork()) {
      return context.nowMillis();
    }
    return Math.min(
        Math.min(
            Math.min(counterparties.nextTimerMillis(), actions.nextTimerMillis()),
            gazette.nextTimerMillis()),
        Math.min(trees.nextTimerMillis(), parties.nextTimerMillis()));
  }

  List<Extent> extents() {
    return Stream.concat(archive.extents().stream(), Stream.of(journal.extent())).toList();
  }

  /** All that a snapshot holds. Each is restored after those before it, and may rely on them. */
  List<Section> sections() {
    return Stream.of(
            context.sections(),
            recovery.sections(),
            roster.sections(),
            links.sections(),
            lag.sections(),
            succession.sections(),
            List.of(gazette.section()),
            counterparties.sections(),
            book.sections(),
            parties.sections(),
            reception.credentials().sections(),
            reception.proposals().sections(),
            trees.sections(parties::frozenNumbers, parties::get),
            archive.sections(),
            journal.sections(),
            List.of(context.seals().ticketMarks(), suspense.section(), lostWork.section()),
            rebuild.sections(),
            List.of(
                reception.pools().section(),
                parties.feeds().section(),
                parties.feeds().partsSection()),
            actions.sections())
        .flatMap(List::stream)
        .toList();
  }

  private Holder.Owner owner(int slot) {
    return parties.at(slot);
  }

  private void changed(Account account, Asset asset) {
    suspense.changed(account, asset);
    parties.allocator().changed(account, asset);
  }

  private void posted(Account account, Asset asset, long amount, long balance, Cause cause) {
    journal.post(account, asset, amount, balance, cause);
    actions.posted(account, asset, amount, balance, cause);
    parties.posted();
    if (amount < 0) {
      parties.allocator().debited(asset);
    }
    digest.posted(account.pathHash(), asset, amount);
  }
}
