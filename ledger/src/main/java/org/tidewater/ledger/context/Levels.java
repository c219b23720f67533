package org.tidewater.ledger.context;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.message.Message.Speaks;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * What each neighbour has said that it speaks, and what this ledger has told it. An outbox holds
 * encoded messages, so a type is sent only once the neighbour's SPEAKS for it has been applied.
 *
 * <p>Above {@link #BINDING_LEVEL} one SPEAKS only offers a level, and the same again promises it. A
 * ledger promises only what the neighbour has offered too, and until then can go back to a release
 * without it. {@code model/levels.pml} has this rule.
 */
public final class Levels {
  /** No release that speaks less can open these books, so there is no going back from it. */
  private static final int BINDING_LEVEL = Dialect.THIRD_LEVEL;

  private final LedgerConfig config;
  private final Dialect dialect;
  private final Map<LedgerName, Speaks> heard = new TreeMap<>();
  private final Map<LedgerName, Speaks> told = new TreeMap<>();
  private final Map<LedgerName, Integer> promisedBy = new TreeMap<>();
  private final Map<LedgerName, Integer> promisedTo = new TreeMap<>();

  // These follow from the rest, and are not stored.
  private int route;
  private int securitiesRoute;
  private int cashRoute;
  private int linksTold;
  private boolean owesPromise;

  Levels(LedgerConfig config) {
    this.config = config;
    this.dialect = config.rules().dialect();
    review();
  }

  /** The least level from this ledger up to both roots. */
  public int route() {
    return route;
  }

  /** The same in one tree. A fund is told only one level, which counts both. */
  public int route(Tree tree) {
    return tree == Tree.SECURITIES ? securitiesRoute : cashRoute;
  }

  /** The level that its tickets bear, as far as an instruction can depend on that. */
  public int ofTickets() {
    return dialect.refusesOldRoutes() ? route : Dialect.FIRST_LEVEL;
  }

  public boolean carriesSellersTags() {
    return securitiesRoute >= Dialect.SELLERS_TAG_LEVEL;
  }

  /** The level that its notes bear. No hop reads one, so no hop need speak it. */
  public int ofNotes() {
    return dialect.highest();
  }

  /** The highest level whose messages may be sent to that neighbour. */
  public int with(LedgerName neighbour) {
    return Math.min(dialect.highest(), promised(neighbour, heard, promisedBy));
  }

  private static int promised(
      LedgerName neighbour, Map<LedgerName, Speaks> said, Map<LedgerName, Integer> repeated) {
    int offered = said.getOrDefault(neighbour, Speaks.FIRST).level();
    return repeated.getOrDefault(neighbour, Math.min(offered, BINDING_LEVEL));
  }

  /** The highest level that it has promised to any neighbour by saying it twice, or 0. */
  public int highestPromised() {
    return promisedTo.values().stream().reduce(0, Math::max);
  }

  /** Why such an instruction cannot go between here and a party whose route has that level. */
  public @Nullable Refusal whyNot(Kind kind, int theirRoute) {
    if (route < dialect.levelOf(kind)) {
      return Refusal.OWN_ROUTE_TOO_OLD;
    }
    return Math.max(theirRoute, Dialect.FIRST_LEVEL) < dialect.levelOf(kind)
        ? Refusal.THEIR_ROUTE_TOO_OLD
        : null;
  }

  /** Why this release must not take over these books, or null. */
  public @Nullable String whyUnfit(LedgerName neighbour) {
    int promised = promised(neighbour, told, promisedTo);
    if (promised > dialect.highest()) {
      return neighbour + " may send messages of level " + promised + ", which it does not speak";
    }
    return with(neighbour) < dialect.lowest()
        ? neighbour + " must first be upgraded to speak level " + dialect.lowest()
        : null;
  }

  public boolean hasHeardAny() {
    return !heard.isEmpty();
  }

  public void hear(LedgerName neighbour, Speaks speaks) {
    if (speaks.equals(heard.put(neighbour, speaks)) && speaks.level() > BINDING_LEVEL) {
      promisedBy.merge(neighbour, speaks.level(), Math::max);
    }
    review();
  }

  /**
   * That link may have lost messages, and that neighbour may be rebuilt under 0.5.0. So both say
   * again what they speak.
   */
  public void forget(LedgerName neighbour) {
    told.remove(neighbour);
    promisedTo.remove(neighbour);
    promisedBy.remove(neighbour);
    heard.computeIfPresent(neighbour, (_, last) -> atMost(Dialect.PRIVATE_LEVEL, last));
    review();
  }

  /** That neighbour no longer speaks what it said that it did. */
  public void wentBack(LedgerName neighbour) {
    heard.remove(neighbour);
    promisedBy.remove(neighbour);
    review();
  }

  private static Speaks atMost(int level, Speaks speaks) {
    return new Speaks(Math.min(level, speaks.level()), Math.min(level, speaks.routeLevel()));
  }

  /** That neighbour may have been rebuilt under an earlier release. If not, it speaks again. */
  public void doubt(LedgerName neighbour) {
    heard.computeIfPresent(neighbour, (_, was) -> new Speaks(was.level(), Dialect.FIRST_LEVEL));
    review();
  }

  private void review() {
    securitiesRoute = leastAbove(Tree.SECURITIES);
    cashRoute = leastAbove(Tree.CASH);
    // Level 2 asks nothing of banks, and a fund's sellers' tags must not depend on one.
    int ofBanks =
        dialect.refusesOldRoutes() ? cashRoute : Math.max(cashRoute, Dialect.PRIVATE_LEVEL);
    route = Math.min(securitiesRoute, ofBanks);
    linksTold = 0;
    owesPromise =
        dialect.highest() > BINDING_LEVEL && heard.keySet().stream().anyMatch(this::isOwedPromise);
  }

  private int leastAbove(Tree tree) {
    Branch branch = config.branch(tree);
    if (branch == null) {
      return dialect.highest();
    }
    LedgerName above = branch.parent() != null ? branch.parent() : config.otherRoot();
    return Math.min(
        heard.getOrDefault(above, Speaks.FIRST).routeLevel(), with(requireNonNull(above)));
  }

  /** False only if none of so many links has {@linkplain #newsFor news}. */
  public boolean mayHaveNews(int links) {
    return linksTold != links && dialect.highest() > Dialect.FIRST_LEVEL;
  }

  public boolean hasTold(LedgerName neighbour) {
    return told.containsKey(neighbour);
  }

  /** A neighbour that has been told nothing has sent a message, so it may now be told. */
  public void noteFirstUse() {
    linksTold = 0;
  }

  /**
   * What that neighbour has yet to be told, or null.
   *
   * @param isInUse whether the link moves anyway. One that has not moved is evidence at a start
   */
  public @Nullable Speaks newsFor(LedgerName neighbour, boolean isInUse) {
    boolean isInHouse =
        config.role() == Role.INSTITUTION && (config.isFund() || !config.trusts(neighbour));
    boolean hasGoneBack = told.getOrDefault(neighbour, Speaks.FIRST).level() > dialect.highest();
    boolean isDue =
        dialect.refusesOldRoutes() || (isInUse && dialect.highest() > Dialect.PRIVATE_LEVEL);
    if (!isDue && !isInHouse && !isAsked(neighbour) && !hasGoneBack) {
      return null;
    }
    Speaks now = offerTo(neighbour);
    return now.equals(told.getOrDefault(neighbour, Speaks.FIRST)) ? null : now;
  }

  /**
   * Outside an institution, only those on the way of some seller by name speak. A child that has no
   * later level is answered once its route will do.
   */
  private boolean isAsked(LedgerName neighbour) {
    Speaks theirs = heard.get(neighbour);
    if (theirs == null) {
      return config.role() != Role.INSTITUTION && hasHeardAny() && neighbour.equals(aboveShares());
    }
    return config.trusts(neighbour)
        || carriesSellersTags()
        || told.containsKey(neighbour)
        || theirs.level() > dialect.highest();
  }

  private @Nullable LedgerName aboveShares() {
    Branch branch = config.branch(Tree.SECURITIES);
    if (branch == null) {
      return null;
    }
    return branch.parent() != null ? branch.parent() : config.otherRoot();
  }

  /** The custodian of an institution that has yet to ask what its route speaks, or null. */
  public @Nullable LedgerName unasked() {
    LedgerName custodian = aboveShares();
    return custodian != null
            && config.role() == Role.INSTITUTION
            && dialect.highest() >= Dialect.SELLERS_TAG_LEVEL
            && !carriesSellersTags()
            && !told.containsKey(custodian)
        ? custodian
        : null;
  }

  /** Returns what to send it. */
  public Speaks ask(LedgerName custodian) {
    Speaks own = new Speaks(dialect.highest(), dialect.highest());
    told.put(custodian, own);
    return own;
  }

  private Speaks offerTo(LedgerName neighbour) {
    return new Speaks(dialect.highest(), config.trusts(neighbour) ? dialect.highest() : route);
  }

  public boolean owesPromise() {
    return owesPromise;
  }

  private boolean isOwedPromise(LedgerName neighbour) {
    return sharedWith(neighbour).level() > promisedTo.getOrDefault(neighbour, BINDING_LEVEL);
  }

  private Speaks sharedWith(LedgerName neighbour) {
    return atMost(heard.getOrDefault(neighbour, Speaks.FIRST).level(), offerTo(neighbour));
  }

  public void promise(BiConsumer<LedgerName, Speaks> link) {
    for (LedgerName neighbour : heard.keySet()) {
      if (isOwedPromise(neighbour)) {
        Speaks shared = sharedWith(neighbour);
        if (!shared.equals(told.put(neighbour, shared))) {
          link.accept(neighbour, shared);
        }
        link.accept(neighbour, shared);
        promisedTo.put(neighbour, shared.level());
      }
    }
    review();
  }

  /** Passes on each neighbour's news, once. */
  public void tell(
      List<LedgerName> neighbours,
      Predicate<LedgerName> isInUse,
      BiConsumer<LedgerName, Speaks> link) {
    neighbours.forEach(neighbour -> tellOne(neighbour, isInUse.test(neighbour), link));
    linksTold = neighbours.size();
  }

  public void tellOne(LedgerName neighbour, boolean isInUse, BiConsumer<LedgerName, Speaks> link) {
    Speaks news = newsFor(neighbour, isInUse);
    if (news != null) {
      told.put(neighbour, news);
      link.accept(neighbour, news);
    }
  }

  private record Stored(
      Map<LedgerName, Speaks> heard,
      Map<LedgerName, Speaks> told,
      @Nullable Map<LedgerName, Integer> promisedBy,
      @Nullable Map<LedgerName, Integer> promisedTo) {}

  Section section() {
    return Section.ofRecord(
        "levels",
        Stored.class,
        () ->
            new Stored(
                new TreeMap<>(heard),
                new TreeMap<>(told),
                new TreeMap<>(promisedBy),
                new TreeMap<>(promisedTo)),
        stored -> {
          heard.putAll(stored.heard());
          told.putAll(stored.told());
          promisedBy.putAll(requireNonNullElse(stored.promisedBy(), Map.of()));
          promisedTo.putAll(requireNonNullElse(stored.promisedTo(), Map.of()));
          review();
        });
  }
}
