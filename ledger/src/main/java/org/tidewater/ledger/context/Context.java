package org.tidewater.ledger.context;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Loss;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Hasher;

/** The surroundings of one command. */
public final class Context {

  private final LedgerConfig config;
  private final LoggedLimits limits;
  private final Memory memory;
  private final Headroom headroom;
  private final Levels levels;
  private final Map<Alarm, Long> alarms = new EnumMap<>(Alarm.class);

  private final Hasher hasher = new Hasher();
  private final Salt salt;
  private final Aftermath aftermath = new Aftermath();
  private final Seals seals = new Seals();
  private final Closures closures = new Closures();
  private final RecentCredits recentCredits;
  private Queue<Runnable> errands = new ArrayDeque<>();
  private Revision alarmRevision = Revision.FIRST;
  private TotalsRule totalsRule = TotalsRule.NEVER_SET;
  private Runnable onRaise = () -> {};
  private final List<Runnable> onNewCalendar = new ArrayList<>();
  private Runnable onNewInstruments = () -> {};
  private Runnable onNewTolerances = () -> {};

  /** Requests are read beside the ledger's thread, and need the instruments' decimals. */
  private volatile Rulebook rulebook = Rulebook.UNPUBLISHED;

  private long nowMillis;
  private long upgradedMillis;

  private Loss loss = Loss.NONE;
  private RecordDates recordDates = RecordDates.NONE;
  private long messagePosition;

  /** Not stored: it follows from the state of recovery. */
  private final CheckedNumber awaitingParent = new CheckedNumber();

  public Context(LedgerConfig config, Salt salt) {
    this.salt = salt;
    this.recentCredits = new RecentCredits(salt);
    this.config = config;
    this.limits = new LoggedLimits(config.limits());
    this.headroom = new Headroom(config.ladder());
    this.levels = new Levels(config);
    this.memory = new Memory(limits, this::nowMillis);
  }

  public LedgerConfig config() {
    return config;
  }

  public Ladder ladder() {
    return config.ladder();
  }

  public Levels levels() {
    return levels;
  }

  public Rulebook rulebook() {
    return rulebook;
  }

  public void follow(Rulebook next) {
    boolean isNewCalendar = next.calendarEdition() != rulebook.calendarEdition();
    boolean areNewTolerances = next.tolerancesEdition() != rulebook.tolerancesEdition();
    boolean listsMore = next.instruments().size() > rulebook.instruments().size();
    rulebook = next;
    if (isNewCalendar) {
      onNewCalendar.forEach(Runnable::run);
    }
    if (areNewTolerances) {
      onNewTolerances.run();
    }
    if (listsMore) {
      onNewInstruments.run();
    }
  }

  public void whenInstrumentsAreListed(Runnable listener) {
    onNewInstruments = listener;
  }

  public void whenTheTolerancesChange(Runnable listener) {
    onNewTolerances = listener;
  }

  public void whenTheCalendarChanges(Runnable listener) {
    onNewCalendar.add(listener);
  }

  public void heed(RecordDates actions) {
    recordDates = actions;
  }

  public RecordDates recordDates() {
    return recordDates;
  }

  public Headroom headroom() {
    return headroom;
  }

  /** An operator can raise them, so ask at each use. */
  public Limits limits() {
    return limits.current();
  }

  public void whenALimitRises(Runnable errand) {
    onRaise = errand;
  }

  public Result raiseLimit(Limit limit, int value) {
    later(onRaise);
    if (limit == Limit.MEMORY_MIB && !memory.mayBeLimitedTo(value)) {
      return new Result.Refused(Refusal.LIMIT_LOWERED, Field.VALUE);
    }
    Result result = limits.raise(limit, value);
    memory.measureAnew();
    if (limit == Limit.POSTINGS_DAYS && result.equals(Result.DONE)) {
      closures.noteKeepingTime();
    }
    return result;
  }

  /** Unlike an operator's raise, it does not ask how much is in use. */
  public void limitMemory(int mib) {
    limits.raise(Limit.MEMORY_MIB, mib);
    memory.measureAnew();
  }

  public Memory memory() {
    return memory;
  }

  public Salt salt() {
    return salt;
  }

  public Seals seals() {
    return seals;
  }

  public Aftermath aftermath() {
    return aftermath;
  }

  public Hasher hasher() {
    return hasher;
  }

  public Closures closures() {
    return closures;
  }

  public RecentCredits recentCredits() {
    return recentCredits;
  }

  public long nowMillis() {
    return nowMillis;
  }

  /** Rule 1: the log's clock never goes back. */
  public void advanceTo(long timeMillis) {
    nowMillis = Math.max(nowMillis, timeMillis);
  }

  /** The place on its link of the neighbour's message that is being applied. */
  public long messagePosition() {
    return messagePosition;
  }

  public void setMessagePosition(long position) {
    messagePosition = position;
  }

  /**
   * Runs an errand later in this same command. Parts of a ledger answer each other this way, in
   * order, as neighbours do, so none is re-entered halfway through a change.
   */
  public void later(Runnable errand) {
    errands.add(errand);
  }

  /**
   * Call it between entries. Storing a new object in an old one costs the collector a fence, which
   * waits for every store that has missed the cache, so the queue is kept as young as its errands.
   */
  public void renewErrands() {
    Invariant.check(errands.isEmpty(), "an errand outlived its command");
    errands = new ArrayDeque<>(4);
  }

  public boolean hasErrands() {
    return !errands.isEmpty();
  }

  public void runErrands() {
    for (Runnable errand = errands.poll(); errand != null; errand = errands.poll()) {
      errand.run();
    }
  }

  public void raise(Alarm alarm) {
    // Only a new kind counts, or a neighbour that kept misbehaving could stop every clearing.
    if (alarms.merge(alarm, 1L, Long::sum) == 1) {
      alarmRevision = alarmRevision.next();
    }
  }

  /** Only the latest loss's alarm stays, so that nobody takes an earlier one's span for it. */
  public void noteLoss(boolean isRebuilt) {
    alarms.remove(Alarm.REBUILT);
    alarms.remove(Alarm.RESTORED);

    raise(isRebuilt ? Alarm.REBUILT : Alarm.RESTORED);
  }

  public void beginEpoch(Loss accepted) {
    loss = accepted;
  }

  public Loss loss() {
    return loss;
  }

  public Map<Alarm, Long> alarms() {
    return new EnumMap<>(alarms);
  }

  /** The time of the last entry that an earlier release applied, or 0. */
  public long upgradedMillis() {
    return upgradedMillis;
  }

  public Revision alarmRevision() {
    return alarmRevision;
  }

  public Result clearAlarms(Revision seen) {
    return alarmRevision.guard(
        seen,
        alarms.isEmpty(),
        Field.ALARM_REVISION,
        () -> {
          alarms.clear();
          alarmRevision = alarmRevision.next();
        });
  }

  public TotalsRule totalsRule() {
    return totalsRule;
  }

  public Result requireTotals(boolean required, Revision seen) {
    Revision now = totalsRule.revision();
    return now.guard(
        seen,
        totalsRule.required() == required,
        Field.TOTALS_REVISION,
        () -> totalsRule = new TotalsRule(required, now.next()));
  }

  public void setAwaitsParent(boolean awaits) {
    awaitingParent.set(awaits);
  }

  /** Whether a parent has yet to show, after a restart, that these books are not old. */
  public boolean awaitsParent() {
    return awaitingParent.isSet();
  }

  /** Rule 12: a ledger whose books differ from its parent's, or may, takes no new work. */
  public boolean isFrozen() {
    return awaitingParent.isSet() || alarms.containsKey(Alarm.OMNIBUS_MISMATCH);
  }

  /** Worked out anew each time: these have no checksum, and no entry need have used them. */
  public long settingsDigest() {
    RunningDigest digest = new RunningDigest();
    digest.mix(nowMillis);
    if (loss.epoch() != 0) {
      digest.mix(loss.epoch());
    }
    limits.addTo(digest);
    closures.addTo(digest);
    digest.mix(headroom.extraMillis());
    digest.mix(alarmRevision.number());
    alarms.values().forEach(digest::mix);
    return digest.value();
  }

  private record Stored(
      long nowMillis,
      Map<Limit, Integer> raisedLimits,
      Revision alarmRevision,
      Map<Alarm, Long> alarms,
      long upgradedMillis) {}

  public List<Section> sections() {
    return List.of(
        Section.ofRecord("context", Stored.class, this::stored, this::restore),
        Section.ofRecord("loss", Loss.class, () -> loss, stored -> loss = stored),
        closures.section(),
        levels.section(),
        seals.section(),
        Section.ofRecord(
            "totals-rule", TotalsRule.class, () -> totalsRule, rule -> totalsRule = rule),
        Section.flat("recent-credits", recentCredits::write, recentCredits::restore),
        memory.section());
  }

  private Stored stored() {
    return new Stored(
        nowMillis, limits.raised(), alarmRevision, new EnumMap<>(alarms), upgradedMillis);
  }

  private void restore(Stored stored) {
    nowMillis = stored.nowMillis();
    limits.restore(stored.raisedLimits());
    alarmRevision = stored.alarmRevision();
    alarms.putAll(stored.alarms());
    upgradedMillis = stored.upgradedMillis();
  }
}
