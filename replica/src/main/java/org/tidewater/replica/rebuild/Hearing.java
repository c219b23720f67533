package org.tidewater.replica.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.cover.Proposer;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.wire.LinkFrame;

/**
 * Asks each neighbour for its testimony, and logs it a page at a time. A page that is logged twice
 * does no harm, so a new leader at either end just starts again.
 */
public final class Hearing {
  private static final int RETRY_MILLIS = 300;

  /** How long a custodian or a bank waits for children that say nothing. */
  private static final int PATIENCE_MILLIS = 5_000;

  private static final int MOST_STEPS = 2_000;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Place {
    /** As it was first asked. The books may have moved on since. */
    final Testimony.Request request;

    long edition = Editions.NONE_YET;
    int page;
    long askAtMillis;

    /** The entry with the last page. The next is not asked for until that is applied. */
    long loggedIndex;

    boolean isTooLate;

    Place(Testimony.Request request) {
      this.request = request;
    }
  }

  private final GroupMember member;
  private final Rebuild rebuild;
  private final LinkEnds links;
  private final Uplink uplink;
  private final Proposer proposer;
  private final Observer observer;
  private final Recalling recalling;
  private final Map<LedgerName, Place> places = new TreeMap<>();
  private long goOnAtMillis = NEVER;
  private boolean isToBegin;
  private long bookingIndex;
  private int steps = 8;

  public Hearing(
      GroupMember member,
      LinkEnds links,
      Uplink uplink,
      Proposer proposer,
      Ports ports,
      Runnable wake) {
    this.member = member;
    this.rebuild = member.ledger().rebuild();
    this.links = links;
    this.uplink = uplink;
    this.proposer = proposer;
    this.observer = ports.observer();
    this.recalling = new Recalling(member, proposer, ports, wake);
  }

  /** Tries once to log that a rebuild begins, as soon as the group has an agreed time. */
  public void begin() {
    isToBegin = true;
  }

  /** Whether the ledger must compare clocks with its neighbours, though it does not serve. */
  public boolean needsTime() {
    return isToBegin || member.ledger().recovery().stage() == Recovery.Stage.REBUILDING;
  }

  /** The neighbours whose journals no longer reach back to these books. */
  public List<LedgerName> tooLateFor() {
    return places.keySet().stream()
        .filter(name -> requireNonNull(places.get(name)).isTooLate)
        .toList();
  }

  public void receive(LedgerName neighbour, LinkFrame.Testified answer, long nowMillis) {
    Place place = places.get(neighbour);
    Testimony.Request request = rebuild.requestTo(neighbour);
    if (place == null
        || request == null
        || answer.id() != request.id()
        || place.loggedIndex > member.appliedIndex()
        || answer.page() != (answer.edition() == place.edition ? place.page : 0)) {
      return;
    }
    if (answer.edition() != place.edition && !request.equals(place.request)) {
      // The witness starts again, and need not repeat what has been booked.
      places.put(neighbour, new Place(request));
      return;
    }
    Testimony testimony = answer.testimony();
    if (testimony == null && !place.isTooLate) {
      observer.warn(
          member.ledger().config().name()
              + ": "
              + neighbour
              + " no longer keeps all that these books lack; use later ones");
    }
    place.isTooLate = testimony == null;
    if (testimony != null) {
      place.edition = answer.edition();
      place.page = answer.page() + 1;
      place.askAtMillis = 0;
      place.loggedIndex = proposer.propose(new Rebuilding.Heard(neighbour, answer.id(), testimony));
      goOnAtMillis = nowMillis + PATIENCE_MILLIS;
    }
  }

  /** Asks what is due, and returns when more will be. */
  public long step(long nowMillis) {
    OptionalLong agreed = isToBegin ? member.raft().agreedMillis() : OptionalLong.empty();
    if (agreed.isPresent()) {
      isToBegin = false;
      proposer.propose(new Protecting.Closed());
      proposer.propose(new Rebuilding.Begin(agreed.getAsLong(), uplink.admitted()));
    }
    if (rebuild.needsSteps()) {
      bookMore();
      return NEVER;
    }
    long due = recalling.step(nowMillis);
    for (LedgerName neighbour : rebuild.absent()) {
      Testimony.Request request = rebuild.requestTo(neighbour);
      if (request != null && uplink.hostsOf(neighbour) != null) {
        due = Math.min(due, ask(neighbour, request, nowMillis));
      }
    }
    if (!rebuild.mayGoOn()) {
      goOnAtMillis = NEVER;
    } else if (goOnAtMillis == NEVER) {
      goOnAtMillis = nowMillis + PATIENCE_MILLIS;
    } else if (nowMillis >= goOnAtMillis) {
      goOnAtMillis = nowMillis + PATIENCE_MILLIS;
      proposer.propose(new Rebuilding.GoOn());
    }
    return Math.min(due, goOnAtMillis);
  }

  /** The first entries are small, since that code has yet to be compiled. */
  private void bookMore() {
    // A page that is applied now is dropped, so a late child must start again.
    places.clear();
    if (bookingIndex <= member.appliedIndex()) {
      steps = Math.min(2 * steps, MOST_STEPS);
      bookingIndex = proposer.propose(new Rebuilding.BookMore(steps));
    }
  }

  private long ask(LedgerName neighbour, Testimony.Request request, long nowMillis) {
    Place place =
        places.compute(
            neighbour,
            (_, old) -> old != null && old.request.id() == request.id() ? old : new Place(request));
    if (place.loggedIndex > member.appliedIndex()) {
      return NEVER;
    }
    if (nowMillis >= place.askAtMillis) {
      place.askAtMillis = nowMillis + RETRY_MILLIS;
      List<Testimony.Item> seals =
          place.page == 0 ? rebuild.proofs().shownWith(neighbour, request) : List.of();
      if (!seals.isEmpty()) {
        Testimony shown = new Testimony(seals, null);
        links
            .to(neighbour)
            .broadcast(new LinkFrame.Testified(Testimony.Request.CHALLENGE, 0, 0, shown));
      }
      links
          .to(neighbour)
          .broadcast(new LinkFrame.Testify(place.request, place.edition, place.page));
    }
    return place.askAtMillis;
  }
}
