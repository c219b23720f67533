package org.tidewater.ledger.operate;

import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;

/**
 * Whether the whole ledger may have gone back in time, and what its neighbours' link positions say
 * of that. Unless it is {@link Stage#SERVING}, the ledger applies nothing else and runs no timer.
 */
public final class Recovery {
  /**
   * A restored ledger goes through the first three in turn. Only a rebuild ends {@link #BEHIND}.
   */
  public enum Stage {
    SERVING,
    /** Read from a backup, and the log does not say so yet. Only this stage is not replicated. */
    FROM_BACKUP,
    /** Restored, and waiting for every neighbour to confirm its positions. */
    CONFIRMING,
    BEHIND,
    /** The keeper or the referee shows that work may be missing. An operator can give it up. */
    HALTED,
    /** Gathering from its neighbours all that it has lost of their links. */
    REBUILDING
  }

  /** What the books say of each child. */
  public interface Children {
    boolean hasOpenRecords(LedgerName child);

    boolean holdsAnything(LedgerName child);
  }

  private final Context context;
  private final Links links;
  private final Children children;
  private final Roster roster;
  private final BooleanSupplier hasCards;
  private final Protection protection;
  private final Map<LedgerName, Command.Compared> compared = new TreeMap<>();

  /** Each parent that is yet to confirm its link after a restart, and what had been sent to it. */
  private final Map<LedgerName, Long> unheard = new TreeMap<>();

  /** The children that an operator has said a restored ledger need not wait for. */
  private final Set<LedgerName> excused = new TreeSet<>();

  /**
   * Neighbours whose positions agree with a restored ledger's, but may be just as old. In a ledger
   * that is serving, the parents that have not confirmed it since it began with empty books, or
   * since they showed a gap as no witness.
   */
  private final Set<LedgerName> unwitnessed = new TreeSet<>();

  /** The children that were ahead already in the backup, and have not answered since. */
  private final Set<LedgerName> disputed = new TreeSet<>();

  /** Admitted after the backup. Like {@link Stage#FROM_BACKUP}, this is not replicated. */
  private List<Newcomer> forgotten = List.of();

  /** What an operator has said since the books went back in time, if anything. */
  private @Nullable Integer countedFunds;

  private Stage stage = Stage.SERVING;
  private long restoredMillis;

  /** The books' time when they began to wait for a parent, until they serve unhindered; or 0. */
  private long unprovedMillis;

  public Recovery(
      Context context, Links links, Children children, Roster roster, BooleanSupplier hasCards) {
    this.hasCards = hasCards;
    this.roster = roster;
    this.children = children;
    this.context = context;
    this.links = links;

    this.protection = new Protection(context.config());
  }

  public Protection protection() {
    return protection;
  }

  public boolean hasSealKey() {
    return context.seals().hasKey();
  }

  public Stage stage() {
    return stage;
  }

  /** When it was last restored, by its leader's clock. The log's time stands still meanwhile. */
  public long restoredMillis() {
    return restoredMillis;
  }

  /** Where a loss that is found now began. Time passes while books wait for a parent. */
  public long wentBackToMillis() {
    return unprovedMillis == 0 ? context.nowMillis() : unprovedMillis;
  }

  public boolean isServing() {
    return stage == Stage.SERVING;
  }

  /**
   * What the log says of a link, if anything. In a ledger that is serving, it is a child's claim
   * that is in dispute.
   */
  public Command.@Nullable Compared comparison(LedgerName neighbour) {
    return compared.get(neighbour);
  }

  /** The children whose claims are in dispute, in a ledger that is serving. */
  public Set<LedgerName> childrenAhead() {
    return isServing() ? Collections.unmodifiableSet(compared.keySet()) : Set.of();
  }

  /** Whether a restored ledger still needs this neighbour's answer. */
  public boolean awaits(LedgerName neighbour) {
    return (!compared.containsKey(neighbour) || disputed.contains(neighbour))
        && !isExcused(neighbour);
  }

  /** Whether a restored ledger still waits for this neighbour, whose answer proved nothing. */
  public boolean isUnwitnessed(LedgerName neighbour) {
    return !isServing() && unwitnessed.contains(neighbour) && awaits(neighbour);
  }

  /** Whether these books may have gone back, and only that parent can say that they have not. */
  public boolean isUnproved(LedgerName parent) {
    return isServing() && unwitnessed.contains(parent);
  }

  /**
   * Whether this end of a link is known to lack nothing that moved value. Two ends that both went
   * back would agree however old they are, so only a witness can confirm the other.
   */
  public boolean isWitnessTo(LedgerName neighbour) {
    Command.Compared known = compared.get(neighbour);
    if (known != null && known.isGap()) {
      return false;
    }
    return switch (stage) {
      case SERVING -> true;
      case FROM_BACKUP, BEHIND, HALTED, REBUILDING -> false;
      case CONFIRMING -> {
        LedgerConfig config = context.config();
        if (neighbour.equals(config.otherRoot())) {
          // Whatever is traded across the roots' link moves a child's link as well.
          yield neighbours().filter(this::awaits).allMatch(neighbour::equals);
        }
        yield isWitnessedAbove()
            && !config.trusts(neighbour)
            && neighbours().filter(config::trusts).noneMatch(this::awaits);
      }
    };
  }

  private Stream<LedgerName> neighbours() {
    return links.all().stream().map(Link::neighbour);
  }

  /**
   * Whether a restored ledger goes on whatever this child says, or if it never answers. If it turns
   * out to be ahead, only its own link is shut.
   */
  public boolean isExcused(LedgerName neighbour) {
    return excused.contains(neighbour)
        || (stage == Stage.CONFIRMING
            && isWitnessedAbove()
            && (disputed.contains(neighbour) || hasLeft(neighbour)));
  }

  private boolean hasLeft(LedgerName child) {
    return context.closures().isSuspended(child)
        && !children.hasOpenRecords(child)
        && !children.holdsAnything(child);
  }

  /** A custodian or a bank decides nothing, so its parent has seen every change to an omnibus. */
  private boolean isWitnessedAbove() {
    Role role = context.config().role();
    return !role.isRoot() && role != Role.INSTITUTION;
  }

  /** Why an operator cannot excuse this neighbour, or null. */
  public @Nullable Refusal whyNotExcusable(LedgerName child) {
    if (links.find(child) == null || context.config().trusts(child)) {
      return Refusal.NOT_A_CHILD;
    } else if (stage == Stage.REBUILDING) {
      return null;
    } else if (stage != Stage.CONFIRMING) {
      return Refusal.NOT_WAITING;
    } else if (unwitnessed.contains(child) || disputed.contains(child)) {
      // No wait would bring a better answer.
      return null;
    }
    // An open record would bring it new messages, and those could hide a gap.
    return children.hasOpenRecords(child) || (children.holdsAnything(child) && !isWitnessedAbove())
        ? Refusal.CHILD_NEEDED
        : null;
  }

  /**
   * Whether the books may be old. Claims and parents' outcomes are passed on meanwhile, but nothing
   * is decided here, no new work starts and no client is served.
   */
  public boolean awaitsParent() {
    return !unheard.isEmpty();
  }

  public boolean isUnheard(LedgerName neighbour) {
    return unheard.containsKey(neighbour);
  }

  /** The most that a neighbour can hold. Nothing is sent to one that is unheard. */
  public long mostHeldBy(Link link) {
    return unheard.getOrDefault(link.neighbour(), link.sent());
  }

  /** They follow from this state, so clearing alarms does not end them. */
  public Map<Alarm, Long> standingAlarms() {
    return switch (stage) {
      case SERVING -> {
        Map<Alarm, Long> alarms = new EnumMap<>(Alarm.class);
        if (!compared.isEmpty()) {
          alarms.put(Alarm.CHILD_AHEAD, (long) compared.size());
        }
        if (awaitsParent()) {
          alarms.put(Alarm.PARENT_UNHEARD, (long) unheard.size());
        }
        if (protection.hasTurned() && !protection.isCovered()) {
          alarms.put(Alarm.UNCOVERED, 1L);
        }
        yield alarms;
      }
      case FROM_BACKUP, CONFIRMING, REBUILDING -> Map.of(Alarm.UNCONFIRMED, 1L);
      case BEHIND -> Map.of(Alarm.BEHIND_NEIGHBOURS, 1L);
      case HALTED -> Map.of(Alarm.HALTED, 1L);
    };
  }

  /** How many funds its operator says that an institution had when its books were lost. */
  public @Nullable Integer countedFunds() {
    return countedFunds;
  }

  /** The children that these books know. */
  public List<LedgerName> children() {
    return neighbours().filter(neighbour -> !context.config().trusts(neighbour)).toList();
  }

  /**
   * These books were read from a backup.
   *
   * @param admitted every child that is known to have joined, before the backup or after
   * @param funds as {@link #countedFunds}
   */
  public void markFromBackup(List<Newcomer> admitted, @Nullable Integer funds) {
    stage = Stage.FROM_BACKUP;
    countedFunds = funds;
    forgotten = admitted.stream().filter(child -> links.find(child.name()) == null).toList();
  }

  /** The children that a leader read from a backup is to log with {@link Command.Restored}. */
  public List<Newcomer> forgotten() {
    return forgotten;
  }

  /**
   * Whether the ledger may apply this command. A leader that was read from a backup logs that
   * first. So any other command is from a replica that never went back, and this one only lags
   * behind it.
   */
  public boolean admits(Command command) {
    if (stage == Stage.FROM_BACKUP) {
      stage = Stage.SERVING;
      forgotten = List.of();
      countedFunds = null;
    }
    return isServing() || command instanceof Command.Recovering;
  }

  public void apply(Command.Recovering command) {
    switch (command) {
      case Command.Restored(List<Newcomer> admitted, long wallMillis) -> {
        restoredMillis = wallMillis == 0 ? restoredMillis : wallMillis;
        if (isServing() || stage == Stage.HALTED) {
          if (stage == Stage.HALTED) {
            // These books are known to lack work, so a child that is ahead of them is right.
            compared.clear();
          }
          stage = Stage.CONFIRMING;
          protection.forget();
          unwitnessed.clear();
          disputed.addAll(compared.keySet());
        }
        if (stage == Stage.CONFIRMING) {
          admitted.forEach(roster::admit);
        }
      }
      case Protecting.Closed() -> context.closures().closeAfterLoss(hasCards.getAsBoolean());
      case Protecting.FundsCounted(int funds) -> countedFunds = funds;
      case Protecting.UnprovedStart() -> context.raise(Alarm.UNPROVED_START);
      case Protecting.Started started -> protection.apply(started);
      case Protecting.NewEra era -> protection.apply(era);
      case Protecting change -> {
        if (isServing()) {
          protection.apply(change);
          stage = protection.haltedBy() == null ? stage : Stage.HALTED;
        }
      }
      case Command.Unwitnessed(LedgerName neighbour) -> noteUnwitnessed(neighbour);
      case Command.Unheard(LedgerName neighbour) -> {
        if (isServing() && context.config().trusts(neighbour)) {
          unheard.putIfAbsent(neighbour, links.get(neighbour).sent());
          unprovedMillis = wentBackToMillis();
        }
      }
      case Command.Compared comparison -> note(comparison);
      case Rebuilding _ -> throw new IllegalArgumentException("a rebuild applies its own steps");
      case Command.SealKey(Secret key) -> context.seals().begin(key);
      case Command.Excused(LedgerName child) -> {
        if (whyNotExcusable(child) == null && excused.add(child)) {
          context.closures().excuse(child);
        }
      }
    }
    followParents();
  }

  private void followParents() {
    context.setAwaitsParent(awaitsParent());
    unprovedMillis = isServing() && !awaitsParent() ? 0 : unprovedMillis;
    forgetStaleCount();
  }

  /** A count answers for one loss. More funds may join before the next. */
  private void forgetStaleCount() {
    if (isServing() && !mayBeRebuilt()) {
      countedFunds = null;
    }
  }

  private void note(Command.Compared comparison) {
    if (stage == Stage.HALTED || stage == Stage.REBUILDING) {
      return; // Every neighbour is asked afresh, if an operator lets these books go on.
    }
    LedgerName neighbour = comparison.neighbour();
    unheard.remove(neighbour);
    if (isServing()) {
      unwitnessed.remove(neighbour);
    }
    if (links.find(neighbour) == null || (isServing() && !comparison.isGap())) {
      return;
    }
    Command.Compared before = compared.get(neighbour);
    Command.Compared widest = compared.merge(neighbour, comparison, Command.Compared::widest);
    boolean isNewGap = comparison.isGap() && !widest.equals(before);
    // A child's word alone must not stop a ledger, or any institution could stop a root.
    if (isNewGap && (isServing() ? context.config().trusts(neighbour) : !isExcused(neighbour))) {
      stage = Stage.BEHIND;
    }
    if (!isExcused(neighbour)) {
      disputed.remove(neighbour);
    }
  }

  private void noteUnwitnessed(LedgerName neighbour) {
    if (isServing() && context.config().trusts(neighbour)) {
      unwitnessed.add(neighbour);
    }
    if (stage != Stage.CONFIRMING || links.find(neighbour) == null) {
      return;
    }
    if (isWitnessedAbove()
        && !context.config().trusts(neighbour)
        && !children.hasOpenRecords(neighbour)) {
      // This end will be the witness, since it does not serve until its parent has confirmed it.
      note(new Command.Compared(neighbour, 0, 0));
    } else {
      unwitnessed.add(neighbour);
    }
  }

  /** Whether a restored ledger needs no more answers, and has only its instructions to give up. */
  public boolean isConfirmed() {
    return stage == Stage.CONFIRMING && neighbours().noneMatch(this::awaits);
  }

  /** Once it {@link #isConfirmed}. */
  public void endRestore() {
    stage = Stage.SERVING;
    compared.values().removeIf(comparison -> !comparison.isGap());
    excused.clear();
    unwitnessed.clear();
    disputed.clear();
    countedFunds = null;
    context.noteLoss(/* isRebuilt= */ false);
    followParents();
  }

  void endDispute(LedgerName child) {
    compared.remove(child);
    forgetStaleCount();
  }

  /** Whether there is reason to think that these books have gone back in time. */
  public boolean mayBeRebuilt() {
    return switch (stage) {
      case CONFIRMING, BEHIND -> true;
      case SERVING -> !compared.isEmpty() || awaitsParent();
      case FROM_BACKUP, HALTED, REBUILDING -> false;
    };
  }

  public void beginRebuild(List<Newcomer> admitted) {
    stage = Stage.REBUILDING;
    protection.forget();
    admitted.forEach(roster::admit);
    compared.clear();
    unheard.clear();
    unwitnessed.clear();
    disputed.clear();
    context.setAwaitsParent(awaitsParent());
  }

  public void endRebuild() {
    stage = Stage.SERVING;
    excused.clear();
    unprovedMillis = 0;
    countedFunds = null;
    context.noteLoss(/* isRebuilt= */ true);
  }

  /** A neighbour is known to have more than these books, or a parent can no longer confirm them. */
  public void fallBehind() {
    stage = Stage.BEHIND;
  }

  /** That link has been cut, so its old positions say nothing. */
  public void forgetComparison(LedgerName neighbour) {
    compared.remove(neighbour);
    unheard.remove(neighbour);
    followParents();
  }

  private record Stored(
      Stage stage,
      List<Command.Compared> compared,
      Map<LedgerName, Long> unheard,
      List<LedgerName> excused,
      List<LedgerName> unwitnessed,
      List<LedgerName> disputed,
      List<Newcomer> forgotten,
      long restoredMillis,
      long unprovedMillis,
      @Nullable Integer countedFunds) {}

  public List<Section> sections() {
    return List.of(
        Section.ofRecord("recovery", Stored.class, this::stored, this::restore),
        protection.section());
  }

  private Stored stored() {
    return new Stored(
        stage,
        List.copyOf(compared.values()),
        new TreeMap<>(unheard),
        List.copyOf(excused),
        List.copyOf(unwitnessed),
        List.copyOf(disputed),
        List.copyOf(forgotten),
        restoredMillis,
        unprovedMillis,
        countedFunds);
  }

  private void restore(Stored stored) {
    stage = stored.stage();
    stored.compared().forEach(link -> compared.put(link.neighbour(), link));
    unheard.putAll(stored.unheard());
    excused.addAll(stored.excused());
    unwitnessed.addAll(stored.unwitnessed());
    disputed.addAll(stored.disputed());
    forgotten = stored.forgotten();
    restoredMillis = stored.restoredMillis();
    unprovedMillis = stored.unprovedMillis();
    countedFunds = stored.countedFunds();
    context.setAwaitsParent(awaitsParent());
  }
}
