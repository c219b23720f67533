package org.tidewater.ledger.operate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.LedgerName;

/**
 * Whether the ledger waits for a keeper, and as referee, one tag for each child.
 *
 * <p>Nothing leaves a ledger between a turn and its grant. So if the referee's tag is from an
 * unbroken run, that run holds everything that ever left the ledger.
 *
 * <p>A tag is <em>lodged</em> once a neighbour holds it. That is its grant, except at the cash
 * root, which grants its own turns and lodges their tags with the depository afterwards.
 */
public final class Protection {
  /** Of those before the granted one, which a referee that has gone back in time may hold. */
  private static final int PAST_TAGS = 5_120;

  private static final int PAST_RUNS = 16;

  /** The referee may hold any later one, and each start while it is away adds another. */
  private static final int MOST_TAGS = 8_192;

  private static final int MOST_STARTS = 1_024;

  private record Start(int term, long history) {}

  /** What a tag that the referee holds says about these books. */
  public enum Finding {
    /** It is that of their last turn. */
    CURRENT,
    /** Their later turns have yet to reach the referee. */
    EARLIER,
    /** The referee has lost its own memory of them. */
    FORGOTTEN,
    /** Another history of this ledger has turned since. */
    UNKNOWN
  }

  /** Who may hear from the ledger under a turn that covers it, and has yet to be granted. */
  public enum Interim {
    NOBODY,
    NEIGHBOURS,
    EVERYBODY
  }

  private final @Nullable LedgerName referee;
  private final @Nullable LedgerName holder;

  /** This ledger's own, oldest first. */
  private final List<CoverTag> recent = new ArrayList<>();

  /** Those that covered it, which outlast any number of renewals. */
  private final List<CoverTag> runs = new ArrayList<>();

  private CoverTag granted = CoverTag.NONE;
  private CoverTag lodged = CoverTag.NONE;
  private boolean renewing;
  private boolean covered;

  /** Whether the granted tag is a covered renewal, so that the referee may hold the one before. */
  private boolean presumed;

  private int startedTerm;

  /** Oldest first. */
  private final List<Start> starts = new ArrayList<>();

  private boolean waived;
  private boolean reloaded;
  private boolean adrift;
  private boolean owesTurn;
  private Protecting.@Nullable Cause haltedBy;

  private final Map<LedgerName, CoverTag> childTags = new TreeMap<>();
  private CoverTag otherChildren = CoverTag.NONE;
  private final Map<LedgerName, Bookmark> bookmarks = new TreeMap<>();
  private int era;
  private boolean unbookmarked;
  private Interim interim = Interim.NOBODY;

  Protection(LedgerConfig config) {
    Branch branch = config.cash() != null ? config.cash() : config.securities();
    LedgerName parent = Objects.requireNonNull(branch).parent();
    referee = config.role() == Role.DEPOSITORY ? config.otherRoot() : parent;
    holder = referee == null ? config.otherRoot() : referee;
  }

  /** With whom its tags are lodged. */
  public @Nullable LedgerName holder() {
    return holder;
  }

  /** Its cash parent, or else its securities parent. The depository's is the cash root. */
  public @Nullable LedgerName referee() {
    return referee;
  }

  /** The run that covers it, or none. */
  public CoverTag run() {
    return covered ? runs.getLast() : CoverTag.NONE;
  }

  /** That of its last turn or renewal. */
  public CoverTag tag() {
    return recent.isEmpty() ? CoverTag.NONE : recent.getLast();
  }

  public boolean hasTurned() {
    return !recent.isEmpty();
  }

  /** The last tag that the referee is known to have held. */
  public CoverTag surelyHeld() {
    return presumed ? recent.get(Math.max(0, recent.lastIndexOf(granted) - 1)) : granted;
  }

  /** The same, or the renewal that followed it while covered, which needs no grant. */
  public CoverTag granted() {
    return granted;
  }

  public boolean isGranted() {
    return granted.equals(tag());
  }

  /** The last tag that a neighbour is known to have held. */
  public CoverTag lodged() {
    return lodged;
  }

  public boolean isLodged() {
    return lodged.equals(tag());
  }

  /** Whether an operator has given up a later history, and no tag has been lodged since. */
  public boolean mayReplaceAnyTag() {
    return lodged.equals(CoverTag.BLANK);
  }

  /** Whether its last tag is only a renewal, and is yet to be lodged. */
  public boolean isRenewing() {
    return renewing;
  }

  /** Whether its last turn was granted, or something stands in for that. */
  public boolean isInForce() {
    return isGranted() || waived || renewing || interim != Interim.NOBODY;
  }

  /** Nobody, once the turn is granted or an operator has vouched. */
  public Interim interim() {
    return waived ? Interim.NOBODY : interim;
  }

  /** It rises when the ledger gives up a history of which a parent holds a bookmark. */
  public int era() {
    return era;
  }

  /** As a parent. The leader may know of a later one. */
  public Bookmark bookmarkOf(LedgerName child) {
    return bookmarks.getOrDefault(child, Bookmark.NONE);
  }

  /** Whether only its keeper has had word of its last work, since no parent has been answering. */
  public boolean isUnbookmarked() {
    return unbookmarked;
  }

  public boolean isWaived() {
    return waived;
  }

  /** Whether its last turn was to cover it, granted or not. */
  public boolean isCovered() {
    return covered;
  }

  /** Whether its disks were lost, and it has been granted no turn since. */
  public boolean isReloaded() {
    return reloaded;
  }

  /** Whether an operator has given up a later history, so that it may turn from any tag. */
  public boolean isAdrift() {
    return adrift;
  }

  /** Whether it has taken no turn since either of those. */
  public boolean owesTurn() {
    return owesTurn;
  }

  /** That of the last leader that answered for its group's losses, or 0. */
  public int startedTerm() {
    return startedTerm;
  }

  /**
   * Names the history that these books had in that term, since old disks use their terms again. It
   * is 0 before their first start, and empty if that term is too long ago.
   */
  public OptionalLong historyIn(int term) {
    for (Start start : starts.reversed()) {
      if (start.term() <= term) {
        return OptionalLong.of(start.history());
      }
    }
    return starts.size() < MOST_STARTS ? OptionalLong.of(0) : OptionalLong.empty();
  }

  public Protecting.@Nullable Cause haltedBy() {
    return haltedBy;
  }

  public Finding judge(CoverTag held) {
    int place = recent.lastIndexOf(held);
    if (held.equals(tag())) {
      return Finding.CURRENT;
    } else if (held.equals(surelyHeld()) || place > recent.lastIndexOf(surelyHeld())) {
      return Finding.EARLIER;
    }
    boolean forgotten = place >= 0 || held.equals(CoverTag.BLANK) || held.equals(CoverTag.NONE);
    return forgotten ? Finding.FORGOTTEN : Finding.UNKNOWN;
  }

  public boolean wasEverCovered() {
    return !runs.isEmpty();
  }

  public boolean wasCoveredBy(CoverTag run) {
    return runs.contains(run);
  }

  /** As referee. */
  public CoverTag tagOf(LedgerName child) {
    return childTags.getOrDefault(child, otherChildren);
  }

  void apply(Protecting command) {
    switch (command) {
      case Protecting.Turn turn -> take(turn);
      case Protecting.Granted(CoverTag tag) -> lodge(tag);
      case Protecting.Renewal(CoverTag tag) -> renew(tag);
      case Protecting.Waived() -> waived = !isLodged() || !covered;
      case Protecting.Swap(LedgerName child, CoverTag previous, CoverTag next) -> {
        if (tagOf(child).equals(previous)) {
          childTags.put(child, next);
        }
      }
      case Protecting.Halted(Protecting.Cause cause) -> haltedBy = cause;
      case Protecting.Started started -> {
        startedTerm = started.term();
        starts.add(new Start(started.term(), started.history()));
        keepLast(starts, MOST_STARTS);
        reloaded |= started.reloaded();
        owesTurn |= started.reloaded();
      }
      case Protecting.Closed(), Protecting.FundsCounted _, Protecting.UnprovedStart() -> {}
      case Protecting.Unbookmarked(boolean isSo) -> unbookmarked = isSo;
      case Protecting.Bookmarks last -> bookmarks.putAll(last.byChild());
      case Protecting.NewEra next -> era = Math.max(era, next.era());
      case Protecting.Provisional(CoverTag tag, boolean servesClients) ->
          allow(tag, servesClients ? Interim.EVERYBODY : Interim.NEIGHBOURS);
    }
  }

  private void allow(CoverTag tag, Interim hearers) {
    if (covered && tag.equals(tag()) && !isGranted()) {
      interim = hearers;
    }
  }

  private void take(Protecting.Turn turn) {
    covered = turn.covers();
    interim = Interim.NOBODY;
    owesTurn = false;
    renewing = false;
    if (covered) {
      remember(runs, turn.tag());
    }
    bear(turn.tag());
  }

  private void renew(CoverTag tag) {
    if (!isLodged() || owesTurn) {
      return;
    }
    renewing = true;
    bear(tag);
    if (covered) {
      lodge(tag); // The keeper has all that leaves, so nothing waits for the referee.
      presumed = true;
    }
  }

  private void bear(CoverTag tag) {
    remember(recent, tag);
    if (referee == null) {
      grant(tag);
    }
  }

  private static void remember(List<CoverTag> tags, CoverTag tag) {
    tags.add(tag);
    keepLast(tags, MOST_TAGS);
  }

  private static void keepLast(List<?> all, int count) {
    all.subList(0, Math.max(0, all.size() - count)).clear();
  }

  private void grant(CoverTag tag) {
    if (tag.equals(tag()) && !owesTurn) {
      granted = tag;
      interim = Interim.NOBODY;
      presumed = false;
      keepLast(recent, 1 + PAST_TAGS);
      keepLast(runs, 1 + PAST_RUNS);
      reloaded = false;
      adrift = false;
    }
  }

  private void lodge(CoverTag tag) {
    grant(tag);
    if (tag.equals(tag()) && !owesTurn) {
      lodged = tag;
      renewing = false;
      waived = false;
    }
  }

  /** After a restore with a loss, a child's tag here may name a run that ended long ago. */
  void forget() {
    childTags.clear();
    bookmarks.clear();
    interim = Interim.NOBODY;
    otherChildren = CoverTag.BLANK;
    lodged = CoverTag.BLANK;
    unbookmarked = false;
    adrift = true;
    owesTurn = true;
    covered = false;
    reloaded = false;
    haltedBy = null;
  }

  private record Stored(
      List<Long> recent,
      List<Long> runs,
      long granted,
      long lodged,
      boolean renewing,
      boolean covered,
      boolean waived,
      boolean reloaded,
      boolean adrift,
      boolean owesTurn,
      Protecting.@Nullable Cause haltedBy,
      Map<LedgerName, Long> childTags,
      long otherChildren,
      boolean presumed,
      int startedTerm,
      @Nullable Map<LedgerName, Bookmark> bookmarks,
      int era,
      @Nullable Interim interim,
      @Nullable List<Start> starts,
      boolean unbookmarked) {}

  Section section() {
    return Section.ofRecord("protection", Stored.class, this::stored, this::restore);
  }

  private Stored stored() {
    Map<LedgerName, Long> children = new TreeMap<>();
    childTags.forEach((child, tag) -> children.put(child, tag.bits()));
    return new Stored(
        recent.stream().map(CoverTag::bits).toList(),
        runs.stream().map(CoverTag::bits).toList(),
        granted.bits(),
        lodged.bits(),
        renewing,
        covered,
        waived,
        reloaded,
        adrift,
        owesTurn,
        haltedBy,
        children,
        otherChildren.bits(),
        presumed,
        startedTerm,
        new TreeMap<>(bookmarks),
        era,
        interim,
        List.copyOf(starts),
        unbookmarked);
  }

  private void restore(Stored stored) {
    stored.recent().forEach(bits -> recent.add(new CoverTag(bits)));
    stored.runs().forEach(bits -> runs.add(new CoverTag(bits)));
    granted = new CoverTag(stored.granted());
    lodged = new CoverTag(stored.lodged());
    renewing = stored.renewing();
    covered = stored.covered();
    waived = stored.waived();
    reloaded = stored.reloaded();
    adrift = stored.adrift();
    owesTurn = stored.owesTurn();
    haltedBy = stored.haltedBy();
    presumed = stored.presumed();
    startedTerm = stored.startedTerm();
    bookmarks.putAll(Objects.requireNonNullElse(stored.bookmarks(), Map.of()));
    starts.addAll(Objects.requireNonNullElse(stored.starts(), List.of()));
    era = stored.era();
    unbookmarked = stored.unbookmarked();
    interim = Objects.requireNonNullElse(stored.interim(), Interim.NOBODY);
    stored.childTags().forEach((child, bits) -> childTags.put(child, new CoverTag(bits)));
    otherChildren = new CoverTag(stored.otherChildren());
  }
}
