package org.tidewater.api.client;

import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.PartialSettings;
import org.tidewater.api.json.PauseSettings;
import org.tidewater.api.json.Procedure;
import org.tidewater.api.json.Suspense;
import org.tidewater.api.json.UpgradeState;
import tools.jackson.databind.ObjectReader;

/**
 * An operator's procedures on one ledger. {@link LedgerClient#operator} gives one.
 *
 * <p>Suspending, draining, resuming and clearing alarms each read the fresh condition and name the
 * revision that they found, so a copy that arrives late undoes nothing.
 */
public final class OperatorClient {
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);
  private static final ObjectReader CONDITION = Json.MAPPER.readerFor(Condition.class);
  private static final ObjectReader UPGRADE = Json.MAPPER.readerFor(UpgradeState.class);
  private static final ObjectReader PAUSE = Json.MAPPER.readerFor(PauseSettings.class);

  private static final ObjectReader PARTIALS = Json.MAPPER.readerFor(PartialSettings.class);

  private static final ObjectReader SUSPENSE = Json.MAPPER.readerFor(Suspense.class);

  private final LedgerClient ledger;
  private final Session session;

  OperatorClient(LedgerClient ledger, Session session) {
    this.session = session;
    this.ledger = ledger;
  }

  /** The view of whichever replica answers. */
  public CompletableFuture<Condition> condition() {
    return ledger.get(Session.Lane.LOOKUPS, "condition", CONDITION);
  }

  /**
   * If the replica that is called leads, it tries once to have that one take over. {@link
   * LedgerClient#status} shows whether it worked.
   */
  public CompletableFuture<Done> handOver(int replica) {
    return ledger.post("hand-over", new Procedure.HandOver(replica), DONE);
  }

  /** That of whichever replica answers. */
  public CompletableFuture<UpgradeState> upgradeState() {
    return ledger.get(Session.Lane.LOOKUPS, "upgrade", UPGRADE);
  }

  /** Has the leader try once to log the switch to the staged release. There is no way back. */
  public CompletableFuture<Done> switchTo(String rules) {
    return ledger.post("upgrade/switch", new UpgradeState.Switch(rules), DONE);
  }

  /** Withdraws what is staged at whichever replica answers. */
  public CompletableFuture<UpgradeState> cancelUpgrade() {
    return ledger.post("upgrade/cancel", Map.of(), UPGRADE);
  }

  /** Refuses the child's new work. Its claims and outcomes still flow. */
  public CompletableFuture<Done> suspend(String child) {
    return restrict("suspend", child, new Procedure.Child(child));
  }

  /** Suspends a child that has left. It fails with {@code child_not_empty} unless that is empty. */
  public CompletableFuture<Done> closeChild(String child) {
    return restrict("children/close", child, new Procedure.Child(child));
  }

  /** Refuses new instructions, and every child's new work. */
  public CompletableFuture<Done> drain() {
    return restrict("drain", null, Map.of());
  }

  /** Ends a child's suspension or, given null, a drain. */
  public CompletableFuture<Done> resume(@Nullable String child) {
    return restrict("resume", child, new Procedure.Resume(child, null));
  }

  /**
   * Ends the drain after a loss, with the operator's word that every card is still to be trusted.
   */
  public CompletableFuture<Done> confirmCardsAndResume() {
    return restrict("resume", null, new Procedure.Resume(null, true));
  }

  /**
   * Gives the names of the alarms that were raised. One that is raised meanwhile is not cleared
   * unseen.
   */
  public CompletableFuture<Set<String>> clearAlarms() {
    return freshCondition()
        .thenCompose(found ->
            ledger
                .post(
                    new Query("alarms/clear")
                        .with("alarm_revision", found.alarmRevision())
                        .toString(),
                    Map.of(),
                    DONE)
                .thenApply(_ -> found.alarms().keySet()));
  }

  /**
   * Has a restored ledger's leader try once to go on without this child's answer. {@link
   * #condition} shows whether it worked.
   */
  public CompletableFuture<Done> excuse(String child) {
    return ledger.post("excuse", new Procedure.Child(child), DONE);
  }

  /** Has the ledger refuse a file of instructions that has no control total, or take it again. */
  public CompletableFuture<Done> requireTotals(boolean required) {
    Query query = new Query(required ? "totals/require" : "totals/waive");
    return freshCondition()
        .thenCompose(found ->
            ledger.post(
                query.with("totals_revision", found.totalsRevision()).toString(), Map.of(), DONE));
  }

  /** {@link #condition} has the limits' names and values. None can be lowered. */
  public CompletableFuture<Done> raiseLimit(String limit, int value) {
    return ledger.post("limits/raise", new Procedure.RaiseLimit(limit, value), DONE);
  }

  /**
   * Raises nothing. It fails if the replica that is asked has no room, and else keeps it a while.
   */
  public CompletableFuture<Done> prepareRaise(String limit, int value) {
    return ledger.post("limits/prepare", new Procedure.RaiseLimit(limit, value), DONE);
  }

  /**
   * Has a leader that has {@linkplain Cover.State#HALTED halted} go on from books that may lack
   * acknowledged work. It then serves only if every neighbour confirms its link. Replicas whose
   * disks are all old have no leader, so tell a majority of them.
   */
  public CompletableFuture<Done> acceptLoss() {
    return ledger.post("loss/accept", Map.of(), DONE);
  }

  /**
   * Has the leader of an institution that has lost work try once to log how many funds it had. It
   * neither serves nor is rebuilt until it knows as many.
   */
  public CompletableFuture<Done> countFunds(int count) {
    return ledger.post("loss/funds", new Procedure.Funds(count), DONE);
  }

  /**
   * Has the leader of books that have gone back in time try once to begin rebuilding them from
   * their neighbours. {@link #condition} shows how that goes.
   */
  public CompletableFuture<Done> rebuild() {
    return ledger.post("rebuild", Map.of(), DONE);
  }

  /** A page of what a rebuild has left open: the first, or the one at this cursor. */
  public CompletableFuture<Suspense> suspense(@Nullable String cursor) {
    return ledger.get(
        Session.Lane.LOOKUPS, new Query("suspense").with("cursor", cursor).toString(), SUSPENSE);
  }

  /**
   * Books the legs in suspense under a hash, or only this asset's, to an account or to
   * {@code @child}.
   */
  public CompletableFuture<Done> allocate(String hash, @Nullable String asset, String account) {
    return allocate(new Suspense.Assignment(hash, asset, null, account));
  }

  /** The same, for a request that may name a side. */
  public CompletableFuture<Done> allocate(Suspense.Assignment request) {
    return ledger.post("suspense/allocate", request, DONE);
  }

  /** Ends an attempt that is held because nobody can show its outcome. */
  public CompletableFuture<Done> decide(String hash, boolean settled) {
    return decide(new Suspense.Ruling(hash, settled));
  }

  /** The same, for a ruling that may give an amount. */
  public CompletableFuture<Done> decide(Suspense.Ruling ruling) {
    return ledger.post("suspense/decide", ruling, DONE);
  }

  /** The policy for pauses of an account or a group, or given null of the whole ledger. */
  public CompletableFuture<PauseSettings> pause(@Nullable String account) {
    return ledger.get(
        Session.Lane.LOOKUPS, new Query("pause").with("account", account).toString(), PAUSE);
  }

  /**
   * Chooses it, for pauses that begin from now on. A null policy has the sub-tree follow the one
   * above it again. Any but {@code FULL} lets outsiders learn more of those accounts.
   */
  public CompletableFuture<Done> setPause(
      @Nullable String account, PauseSettings.@Nullable Policy policy) {
    return pause(null)
        .thenCompose(found ->
            ledger.post(
                new Query("pause").with("pause_revision", found.pauseRevision()).toString(),
                new PauseSettings.Setting(account, policy),
                DONE));
  }

  /** Whether the trades of an account or a group may settle in parts. Null is the whole ledger. */
  public CompletableFuture<PartialSettings> partials(@Nullable String account) {
    return ledger.get(
        Session.Lane.LOOKUPS, new Query("partials").with("account", account).toString(), PARTIALS);
  }

  /**
   * Applies to open trades too, but one that has offered parts goes on in them. A null has the
   * sub-tree follow the one above it again. A part shows outsiders that an account was short.
   */
  public CompletableFuture<Done> setPartials(@Nullable String account, @Nullable Boolean on) {
    return partials(null)
        .thenCompose(found ->
            ledger.post(
                new Query("partials")
                    .with("partials_revision", found.partialsRevision())
                    .toString(),
                new PartialSettings.Setting(account, on),
                DONE));
  }

  /** The whole ledger, encrypted. The stream blocks, and throws if it is cut short. */
  public CompletableFuture<InputStream> backUp() {
    return backUp("");
  }

  /** The same, less the history in the backup whose label has this token. */
  public CompletableFuture<InputStream> backUp(String since) {
    return Download.start(
        session, new Query("backup").with("since", since.isEmpty() ? null : since).toString());
  }

  /** Reflects every change that was acknowledged before the call. */
  public CompletableFuture<Condition> freshCondition() {
    return ledger.get(
        Session.Lane.LOOKUPS,
        new Query("condition").with("consistency", Consistency.FRESH).toString(),
        CONDITION);
  }

  private CompletableFuture<Done> restrict(String action, @Nullable String child, Object body) {
    return freshCondition()
        .thenCompose(found -> {
          Query query =
              child == null
                  ? new Query(action).with("drain_revision", found.drainRevision())
                  : new Query(action).with("suspension_revision", suspensionRevision(found, child));
          return ledger.post(query.toString(), body, DONE);
        });
  }

  /** A child that has yet to join will start at 0. */
  private static long suspensionRevision(Condition condition, String child) {
    return condition.links().stream()
        .filter(link -> link.neighbour().equals(child))
        .map(Condition.LinkCondition::suspensionRevision)
        .filter(Objects::nonNull)
        .findAny()
        .orElse(0L);
  }
}
