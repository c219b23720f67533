package org.tidewater.ledger.rebuild;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.command.Testimony.Posted;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Via;

/**
 * A child's word alone stops no root. But a root's own seal on a settlement that its books lack
 * proves that they have gone back. A child that is ahead shows its postings. One that is lost too
 * shows the seals that it had passed down.
 */
public final class LossProofs {
  /** A seal from further down comes with no position, so the root tries this many. */
  private static final int POSITIONS_TRIED = 4_096;

  private static final int MOST_SEALS = 4;

  private record Stored(long shownId) {}

  private final Context context;
  private final Links links;
  private final Witnesses witnesses;
  private final Evidence evidence;

  /** Of the request to the parent with which a rebuilt hub shows seals, or 0. */
  private long shownId;

  LossProofs(Context context, Links links, Witnesses witnesses, Evidence evidence) {
    this.context = context;
    this.links = links;
    this.witnesses = witnesses;
    this.evidence = evidence;
  }

  /** The first few that these books lack, each at every position that it may have had. */
  public List<Posted> lackedAmong(LedgerName child, List<Testimony.Item> items) {
    Link link = links.get(child);
    return items.stream()
        .flatMap(item -> item instanceof Posted one ? Stream.of(one) : Stream.empty())
        .filter(
            one -> isLacked(link, one, one.position() == 0 ? link.firstUnused() : one.position()))
        .limit(MOST_SEALS)
        .flatMap(one ->
            placesOf(one, link)
                .mapToObj(at -> new Posted(at, one.settlement(), Via.NONE, one.seal())))
        .toList();
  }

  private static LongStream placesOf(Posted one, Link link) {
    return one.position() != 0
        ? LongStream.of(one.position())
        : LongStream.range(link.firstUnused(), link.firstUnused() + POSITIONS_TRIED);
  }

  private boolean isLacked(Link link, Posted one, long position) {
    return context.config().role().isRoot()
        && !context.config().trusts(link.neighbour())
        && one.seal().isPresent()
        && !mayBeOfAKnownLoss(one.settlement())
        && link.neverSent(position, one.settlement().attempt());
  }

  /** No seal that sound books have made passes this. A forgery does once in 2^32 tries. */
  public boolean proves(LedgerName child, Posted shown) {
    Link link = links.find(child);
    Settlement leg = shown.settlement();
    var subject =
        new Seals.Subject(
            HolderCode.of(child),
            shown.position(),
            leg.attempt(),
            leg.kind(),
            leg.direction(),
            leg.leg());
    return link != null
        && isLacked(link, shown, shown.position())
        && context.seals().open(shown.seal(), subject).isPresent();
  }

  private boolean mayBeOfAKnownLoss(Settlement leg) {
    return context.loss().epoch() != 0
        && leg.attempt().cutoff().epochMillis()
            <= context.loss().untilMillis() + context.ladder().furthestCutoffMillis();
  }

  /**
   * Whether a hub that has heard enough must ask its parent once more, to show it what children
   * have booked and it has not stated. A root that stops is then rebuilt together with the hub.
   */
  boolean asksParentAgain() {
    Witness parent = witnesses.above();
    if (!context.config().role().isHub()
        || !parent.listens()
        || shownId == parent.request.id()
        || unstated().isEmpty()) {
      return false;
    }
    parent.end = null;
    parent.request = parent.request.again(parent.link.sent());
    shownId = parent.request.id();
    return true;
  }

  /** What goes ahead of that request. */
  public List<Testimony.Item> shownWith(LedgerName neighbour, Testimony.Request request) {
    return request.id() == shownId && context.config().trusts(neighbour) ? unstated() : List.of();
  }

  /** The earliest of each child, which is the nearest to where the root's books end. */
  private List<Testimony.Item> unstated() {
    Comparator<Assertion> byAge = Comparator.comparingLong(one -> one.key().cutoffMillis());
    Map<LedgerName, Assertion> earliest = new TreeMap<>();
    for (Assertion one : evidence.asserted()) {
      if (one.item() instanceof Posted posted
          && posted.seal().isPresent()
          && evidence.duesOf(one.key().hash()).stream().noneMatch(one::fits)) {
        earliest.merge(one.child(), one, (old, _) -> byAge.compare(old, one) <= 0 ? old : one);
      }
    }
    return earliest.values().stream()
        .sorted(byAge)
        .limit(MOST_SEALS)
        .map(one -> (Posted) one.item())
        .<Testimony.Item>map(one -> new Posted(0, one.settlement(), Via.NONE, one.seal()))
        .toList();
  }

  Section section() {
    return Section.ofRecord(
        "shown-seals",
        Stored.class,
        () -> new Stored(shownId),
        stored -> shownId = stored.shownId());
  }
}
