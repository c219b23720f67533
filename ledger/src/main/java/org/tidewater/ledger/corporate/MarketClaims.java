package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Lists this ledger's trades that settle on the other side of a record time than they were struck.
 * Each is judged once for each action: at its outcome, or when the action is heard of after that.
 */
public final class MarketClaims {
  /** The claims of 0.6.0 name no event, and none has this number. */
  private static final long INHERITED = 0;

  /** An action's positions are kept for at least this long after its claims have ceased. */
  private static final long FOLLOWED_MILLIS = 3 * SettlementDate.DAY_MILLIS;

  /** The other party may already be past a record time. */
  private static final long CLOCKS_APART_MILLIS = 60_000;

  private static final long PAGE_GAP_MILLIS = 2;

  private final Context context;
  private final Archive archive;
  private final Register register;
  private final ClaimHistory history;

  /** The actions that were heard of so late that finished trades must be judged too. */
  private final NavigableSet<ActionId> lateActions = new TreeSet<>();

  /** The page of outcomes that is next to be judged for those. It goes backwards. */
  private long nextPage;

  /** From when those actions' claims may arise. */
  private long lateFromMillis;

  private long nextMillis = Timers.NEVER;

  /** When the claims of 0.6.0 were moved to the history, or 0. */
  private long inheritedMillis;

  /** Follows from the register. */
  private boolean hasInheritance;

  MarketClaims(Context context, Archive archive, Register register) {
    this.context = context;
    this.archive = archive;
    this.register = register;
    this.history = new ClaimHistory(archive);
  }

  // Judging.

  private ClaimRule ruleOf(Distribution one) {
    return new ClaimRule(one.terms(), context.rulebook().calendar());
  }

  boolean isInClaimPeriod(Asset security) {
    Collection<Distribution> its = register.on(security);
    long nowMillis = context.nowMillis();
    return its != null
        && its.stream()
            .map(this::ruleOf)
            .anyMatch(
                rule -> rule.isLate(nowMillis) || rule.isLate(nowMillis + CLOCKS_APART_MILLIS));
  }

  void finished(ClientId client, Instruction trade) {
    actionsOf(trade).forEach(one -> judge(one, client, trade));
  }

  private void judge(Distribution one, ClientId client, Instruction trade) {
    MarketClaim claim = ruleOf(one).claimOf(client, trade);
    if (claim != null
        && history.find(one.terms(), client, trade.reference(), trade.event()) == null) {
      history.add(one.terms(), claim, trade.event());
    }
  }

  /** Those on which it may have a claim. */
  private Collection<Distribution> actionsOf(Instruction trade) {
    if (!(trade.order() instanceof Order.Settle order)
        || order.securities() == null
        || order.cash() == null
        || trade.event() == 0) {
      return List.of();
    }
    Asset security = order.securities().asset();
    Match.Parts parts = trade.parts();
    long firstMillis =
        parts == null || parts.settled().isEmpty()
            ? trade.finishedMillis()
            : parts.settled().getFirst().settledMillis();
    if (context.nowMillis() - firstMillis < FOLLOWED_MILLIS) {
      return requireNonNullElse(register.on(security), List.of());
    }
    return register.all().values().stream()
        .filter(one -> one.terms().security().equals(security))
        .filter(one -> one.stage() != ActionStage.WITHDRAWN)
        .toList();
  }

  /** For an action that is new to this ledger. */
  void heard(Distribution one) {
    history.forget(id -> register.find(id) == null);
    long fromMillis = ruleOf(one).beginsMillis() - context.ladder().furthestCutoffMillis();
    if (fromMillis <= context.nowMillis() && context.config().role() == Role.INSTITUTION) {
      lateFromMillis = lateActions.isEmpty() ? fromMillis : Math.min(lateFromMillis, fromMillis);
      lateActions.add(one.id());
      nextPage = archive.newestPage();
      nextMillis = context.nowMillis();
    }
  }

  long nextTimerMillis() {
    return hasInheritance ? context.nowMillis() : nextMillis;
  }

  void runTimers() {
    if (hasInheritance) {
      inherit();
    }
    if (nextMillis <= context.nowMillis()) {
      judgeOnePage();
    }
  }

  private void judgeOnePage() {
    List<FinishedListing.Row> rows = archive.outcomesOn(nextPage--);
    boolean isDone = rows == null;
    for (FinishedListing.Row row : requireNonNullElse(rows, List.<FinishedListing.Row>of())) {
      isDone |= row.instruction().finishedMillis() < lateFromMillis;
      actionsOf(row.instruction()).stream()
          .filter(one -> lateActions.contains(one.id()))
          .filter(one ->
              of(row.client(), row.instruction()).stream()
                  .noneMatch(listed -> listed.action().equals(one.id())))
          .forEach(one -> judge(one, row.client(), row.instruction()));
    }
    if (isDone) {
      lateActions.clear();
    }
    nextMillis = isDone ? Timers.NEVER : context.nowMillis() + PAGE_GAP_MILLIS;
  }

  private void inherit() {
    for (Distribution one : register.all().values()) {
      one.inherited.forEach(claim -> history.add(one.terms(), claim, INHERITED));
      one.inherited = List.of();
    }
    inheritedMillis = context.nowMillis();
    hasInheritance = false;
  }

  // Reading.

  /**
   * Up to {@code limit} accounts' shares, among these clients' claims on a known action. Null while
   * earlier trades are still being judged for it.
   */
  public MarketClaim.@Nullable Page page(
      ActionId id, Predicate<ClientId> wanted, MarketClaim.@Nullable Place from, int limit) {
    Distribution one = requireNonNull(register.find(id));
    if (one.stage() == ActionStage.WITHDRAWN) {
      return new MarketClaim.Page(List.of(), null);
    }
    return hasInheritance || lateActions.contains(id)
        ? null
        : history.page(one.terms(), wanted, from, limit);
  }

  /** Those of one finished instruction. */
  public List<MarketClaim> of(ClientId client, Instruction trade) {
    List<MarketClaim> found = new ArrayList<>();
    for (Distribution one : actionsOf(trade)) {
      boolean isOld = requireNonNull(trade.timeline()).instructedMillis() < inheritedMillis;
      for (long event : isOld ? List.of(INHERITED, trade.event()) : List.of(trade.event())) {
        MarketClaim claim = history.find(one.terms(), client, trade.reference(), event);
        if (claim != null) {
          found.add(claim);
        }
      }
    }
    return found;
  }

  long heapBytes() {
    return history.heapBytes();
  }

  /** The register has been restored. */
  void restored() {
    hasInheritance = register.all().values().stream().anyMatch(one -> !one.inherited.isEmpty());
  }

  Section section() {
    return Section.flat("market-claims", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    out.writeLongs(nextPage, lateFromMillis, nextMillis, inheritedMillis);
    history.write(out.writeList(lateActions, ActionId::write));
  }

  private void restore(ByteReader in) {
    nextPage = in.readLong();
    lateFromMillis = in.readLong();
    nextMillis = in.readLong();
    inheritedMillis = in.readLong();
    lateActions.addAll(in.readList(ActionId::read));
    history.restore(in);
  }
}
