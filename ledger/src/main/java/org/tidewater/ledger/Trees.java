package org.tidewater.ledger;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.audit.Heading;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.match.Bridge;
import org.tidewater.ledger.match.CashVenue;
import org.tidewater.ledger.match.Recess;
import org.tidewater.ledger.match.SecuritiesVenue;
import org.tidewater.ledger.match.Venue;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** A ledger's part in each tree that it is in, and the routing of neighbours' messages to them. */
final class Trees implements Recovery.Children {
  private final Context context;
  private final Book book;
  private final Links links;
  private final Lag lag;
  private final Mailbox mailbox;
  private final Map<Tree, Relay> relays = new EnumMap<>(Tree.class);
  private final Map<Tree, Venue> venues = new EnumMap<>(Tree.class);
  private final Recess recess;

  // The same, for every message's path.
  private final @Nullable Relay securities;
  private final @Nullable Relay cash;
  private final @Nullable Link otherRoot;
  private Venue[] everyVenue;

  /** Most institutions seldom trade inside, so their venues' timers are run only after that. */
  private boolean venuesAwake;

  Trees(
      Context context,
      Links links,
      Lag lag,
      Mailbox mailbox,
      Book book,
      IntFunction<Holder.Owner> owners) {
    this.context = context;
    this.book = book;
    this.links = links;
    this.lag = lag;
    this.mailbox = mailbox;
    this.recess = new Recess(context);
    LedgerConfig config = context.config();
    for (Tree tree : Tree.values()) {
      Branch branch = config.branch(tree);
      if (branch == null) {
        continue;
      }
      Relay relay = new Relay(context, tree, branch, links, book, owners, this::toVenue);
      relays.put(tree, relay);
      if (config.role().isRoot() || config.role() == Role.INSTITUTION) {
        venues.put(tree, newVenue(tree, relay));
      }
    }
    securities = relays.get(Tree.SECURITIES);
    cash = relays.get(Tree.CASH);
    otherRoot = config.otherRoot() == null ? null : links.get(config.otherRoot());
    everyVenue = venues.values().toArray(Venue[]::new);
    venuesAwake = config.role().isRoot();
  }

  private Venue newVenue(Tree tree, Relay relay) {
    LedgerName otherRoot = context.config().otherRoot();
    Bridge bridge =
        otherRoot != null
            ? new Bridge.Remote(links.get(otherRoot), context)
            : new Bridge.Local(context, message -> wake(tree.other()).fromOtherVenue(message));
    return tree == Tree.SECURITIES
        ? new SecuritiesVenue(context, relay, bridge)
        : new CashVenue(context, relay, bridge, lag::belowMillis);
  }

  private void toVenue(MessageView message, OpenRecord record) {
    if (recess.isOn()) {
      recess.putOff(message.toMessage());
    } else {
      wake(message.tree()).fromRelay(message, record);
    }
  }

  private void fromOtherRoot(Message.Across message) {
    if (recess.isOn() && message instanceof Message.Matched) {
      recess.putOff(message);
    } else {
      everyVenue[0].fromOtherVenue(message); // A root has only one.
    }
  }

  /** The venues' timers have run, so whatever has passed its cut-off is gone. */
  private void takeUp(Message putOff) {
    if (putOff instanceof Message.Up sent) {
      MessageView message = MessageView.of(sent);
      OpenRecord stillOpen = relay(sent.tree()).records().namedBy(message);
      if (stillOpen != null) {
        toVenue(message, stillOpen);
      }
    } else {
      fromOtherRoot((Message.Across) putOff);
    }
  }

  void forgetRecords() {
    recess.forget();
    relays.values().forEach(Relay::forgetRecords);
    venues.replaceAll((tree, _) -> newVenue(tree, relay(tree)));
    everyVenue = venues.values().toArray(Venue[]::new);
  }

  Collection<Relay> relays() {
    return relays.values();
  }

  Collection<Venue> venues() {
    return venues.values();
  }

  Relay relay(Tree tree) {
    return requireNonNull(find(tree), "not in that tree");
  }

  /** The links to the children in the securities tree. */
  List<Link> holdersOfSecurities() {
    return securities == null ? List.of() : securities.childLinks();
  }

  void addChild(Tree tree, Link child) {
    relay(tree).addChild(child);
    if (tree == Tree.SECURITIES) {
      mailbox.addChild(child);
    }
  }

  private @Nullable Relay find(Tree tree) {
    return tree == Tree.CASH ? cash : securities;
  }

  private Venue wake(Tree tree) {
    venuesAwake = true;
    return venue(tree);
  }

  Venue venue(Tree tree) {
    return requireNonNull(venues.get(tree), "this ledger decides nothing");
  }

  void receive(Link sender, MessageView message) {
    Relay relay = find(message.tree());
    if (relay != null) {
      relay.fromNeighbour(sender, message);
    } else {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  /** Any other message. Null stands for a message that could not be read. */
  void receive(Link sender, @Nullable Message message) {
    if (sender.equals(otherRoot) && message instanceof Message.Across across) {
      fromOtherRoot(across);
      return;
    }
    switch (message) {
      case Message.Allowance allowance when find(allowance.tree()) != null ->
          relay(allowance.tree()).fromParent(sender, allowance);
      case Message.Speaks speaks -> {
        boolean isNew = context.levels().with(sender.neighbour()) < Message.InHouse.LEVEL;
        context.levels().hear(sender.neighbour(), speaks);
        mailbox.house().heard(sender, isNew);
      }
      case Message.Mail mail -> mailbox.receive(sender, mail);
      case Message.Probe probe -> lag.receive(sender, probe);
      case null, default -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  int recordsOf(LedgerName child) {
    return relays.values().stream().mapToInt(relay -> relay.recordsOf(child)).sum();
  }

  @Override
  public boolean hasOpenRecords(LedgerName child) {
    return recordsOf(child) > 0;
  }

  @Override
  public boolean holdsAnything(LedgerName child) {
    List<Asset> held = new ArrayList<>();
    book.get(AccountPath.omnibusOf(child)).forEachBalance((asset, _) -> held.add(asset));
    return !held.isEmpty();
  }

  void withdrawExpects(LedgerName neighbour) {
    relays.values().forEach(relay -> relay.withdrawAll(neighbour));
  }

  @Nullable LedgerName syncTarget(Tree tree, @Nullable LedgerName asker) {
    Relay relay = relays.get(tree);
    Link parent = relay == null ? null : relay.parent();
    if (relay != null && parent != null) {
      return relay.hasRecordsWithParent(asker) ? parent.neighbour() : null;
    }
    return venues.get(tree) instanceof SecuritiesVenue root && root.awaitsDecision()
        ? context.config().otherRoot()
        : null;
  }

  List<Heading.Parent> parents() {
    List<Heading.Parent> parents = new ArrayList<>();
    relays.forEach((tree, relay) -> {
      Link parent = relay.parent();
      if (parent != null) {
        parents.add(
            new Heading.Parent(
                tree, parent.neighbour(), parent.received(), parent.sharedThrough()));
      }
    });
    return parents;
  }

  Map<Tree, Long> parentPositions() {
    Map<Tree, Long> positions = new EnumMap<>(Tree.class);
    parents().forEach(parent -> positions.put(parent.tree(), parent.received()));
    return positions;
  }

  List<Relay.Tally> tallies(long wallMillis) {
    return relays.values().stream().map(relay -> relay.tally(wallMillis)).toList();
  }

  Exposure exposure(Book book, long wallMillis) {
    Map<Asset, Long> cash = new TreeMap<>();
    List<BigInteger> securities = new ArrayList<>();
    book.forEachLockedTotal((asset, units) -> {
      if (asset.tree() == Tree.CASH) {
        cash.put(asset, units);
      } else if (units > 0) {
        securities.add(BigInteger.valueOf(units));
      }
    });
    return new Exposure(
        least(relay -> relay.claimTimeLeftMillis(wallMillis)),
        least(relay -> relay.claimMarginMillis(wallMillis)),
        cash,
        securities.size(),
        securities.stream().reduce(BigInteger.ZERO, BigInteger::add));
  }

  private long least(ToLongFunction<Relay> figure) {
    return relays.values().stream().mapToLong(figure).min().orElseThrow();
  }

  Health.Attempts attempts() {
    return context.config().role().isRoot() && venues.get(Tree.CASH) instanceof CashVenue root
        ? root.attempts()
        : Health.Attempts.NONE;
  }

  int matching() {
    int records = 0;
    for (Venue venue : everyVenue) {
      records += venue.openRecords();
    }
    return records;
  }

  void adviseChildren() {
    relays.values().forEach(Relay::adviseChildren);
  }

  void runTimers() {
    if (securities != null) {
      securities.runTimers();
    }
    if (cash != null) {
      cash.runTimers();
    }
    if (venuesAwake && !recess.isOn()) {
      for (Venue venue : everyVenue) {
        venue.runTimers();
      }
      venuesAwake = context.config().role().isRoot() || mayRememberAttempts() || matching() > 0;
    }
    if (recess.hasEnded()) {
      recess.takeUpAll(this::takeUp);
    }
  }

  /** Rule 10: a venue keeps each used attempt until its cut-off. */
  private boolean mayRememberAttempts() {
    return venuesBytes() > 0;
  }

  private long venuesBytes() {
    long bytes = 0;
    for (Venue venue : everyVenue) {
      bytes += venue.heapBytes();
    }
    return bytes;
  }

  long nextTimerMillis() {
    long nextMillis = recess.hasEnded() ? context.nowMillis() : Agenda.NEVER;
    for (Relay relay : relays.values()) {
      nextMillis = Math.min(nextMillis, relay.nextTimerMillis());
    }
    if (venuesAwake && !recess.isOn()) {
      for (Venue venue : everyVenue) {
        nextMillis = Math.min(nextMillis, venue.nextTimerMillis());
      }
    }
    return nextMillis;
  }

  long heapBytes() {
    return heapBytes(securities)
        + heapBytes(cash)
        + recess.heapBytes()
        + (venuesAwake ? venuesBytes() : 0);
  }

  private static long heapBytes(@Nullable Relay relay) {
    return relay == null ? 0 : relay.heapBytes();
  }

  /** {@code numbers} takes each open instruction's number by its slot, as it is at that moment. */
  List<Section> sections(Supplier<IntToLongFunction> numbers, LongFunction<Holder> owners) {
    List<Section> sections = new ArrayList<>();
    relays.forEach((tree, relay) ->
        sections.add(
            new Section(
                tag(tree, "relay"),
                () -> relay.freeze(numbers.get()),
                in -> relay.restore(in, owners))));
    relays.forEach((tree, relay) -> sections.add(relay.marks(tag(tree, "marks"))));
    venues.forEach((tree, venue) ->
        sections.add(
            new Section(
                tag(tree, "venue"),
                () -> venue.freeze(relay(tree).records().freeze()),
                in -> wake(tree).restore(in))));

    relays.forEach((tree, relay) -> sections.add(relay.owedRefusals(tag(tree, "refusals"))));
    venues.values().forEach(venue -> sections.addAll(venue.marks()));
    sections.add(recess.section());
    return sections;
  }

  private static String tag(Tree tree, String part) {
    return (tree == Tree.CASH ? "cash-" : "securities-") + part;
  }
}
