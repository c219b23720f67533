package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.mail.House;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.Message.Carried.Fate;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;

/**
 * One ledger's hop in the path of parcels inside its institution. It remembers who joined each
 * circuit, passes parcels from below up, and those from above down. The top ledger has the {@link
 * Trunks}. No parcel is dropped without a word to its sender.
 */
final class Switchboard {
  /**
   * The part of this ledger that has circuits of its own, each known by its counterparty's number.
   */
  interface Owner {
    void received(int number, Parcel parcel, long circuit, Parcel.Postmark postmark);

    void carried(int number, Fate fate);
  }

  /** A fund's, or else this ledger's own for the counterparty with that number. */
  final class Route {
    private final long circuit;
    private final CardKey institution;
    private final @Nullable LedgerName fund;
    private final int number;

    // These save searches, and are no part of the state.
    private @Nullable Trunk trunk;
    private boolean isReplaced;

    private Route(long circuit, CardKey institution, @Nullable LedgerName fund, int number) {
      this.circuit = circuit;
      this.institution = institution;
      this.fund = fund;
      this.number = number;
    }

    boolean isFor(long wanted) {
      return circuit == wanted && !isReplaced;
    }

    boolean isFor(long wanted, Trunk on) {
      return isFor(wanted) && on.equals(trunk());
    }

    private @Nullable Trunk trunk() {
      trunk = trunk == null ? trunks.to(institution) : trunk;
      return trunk;
    }
  }

  private static final int ROUTE_BYTES = 192;
  private static final int SHARE_OF_MEMORY = 8;

  /** What part of a fund's link its parcels may fill. */
  private static final int SHARE_OF_LINK = 4;

  private static final int SHORTEST_BURST = 4_096;

  private final Context context;
  private final Links links;
  private final House house;
  private final Owner owner;
  final Trunks trunks;

  // In the order in which they were joined.
  private final Map<Long, Route> routes = new LinkedHashMap<>();
  private final Map<CardKey, List<Long>> circuitsTo = new LinkedHashMap<>();

  Switchboard(Post post, Links links, Owner owner) {
    this.context = post.context;
    this.links = links;
    this.house = post.mailbox.house();
    this.owner = owner;
    this.trunks = new Trunks(post, this);
  }

  void join(long circuit, CardKey institution, int number) {
    join(new Route(circuit, institution, null, number));
  }

  void join(LedgerName fund, Message.Join join) {
    if (heapBytes() < context.limits().memoryBytes() / SHARE_OF_MEMORY
        || routes.containsKey(join.circuit())) {
      join(new Route(join.circuit(), join.institution(), fund, 0));
    } else {
      context.raise(Alarm.MAIL_FLOOD);
    }
  }

  private void join(Route route) {
    add(route);
    announce(route);
  }

  private void add(Route route) {
    Route earlier = routes.put(route.circuit, route);
    if (earlier == null) {
      circuitsTo.computeIfAbsent(route.institution, _ -> new ArrayList<>(1)).add(route.circuit);
    } else {
      earlier.isReplaced = true;
    }
  }

  private void announce(Route route) {
    if (context.config().isFund()) {
      house.sendUp(new Message.Join(route.circuit, route.institution));
    } else {
      trunks.open(route.institution);
      if (trunks.takeMissed(route.circuit)) {
        tell(route.circuit, Fate.FORGOTTEN);
      }
    }
  }

  @Nullable Route routeOf(long circuit) {
    return routes.get(circuit);
  }

  /** For one of this ledger's own circuits. */
  void post(@Nullable Route route, Parcel parcel) {
    if (route != null && route.fund == null) {
      passUp(route, parcel);
    }
  }

  void post(LedgerName fund, long circuit, Parcel parcel) {
    Route route = routes.get(circuit);
    if (route == null || !fund.equals(route.fund)) {
      links.get(fund).send(new Message.Carried(circuit, Fate.LOST));
    } else {
      passUp(route, parcel);
    }
  }

  private void passUp(Route route, Parcel parcel) {
    if (context.config().isFund()) {
      house.sendUp(new Message.Parcel(route.circuit, parcel.wrap(Parcel.Postmark.NONE)));
      return;
    }
    Trunk trunk = route.trunk();
    if (trunk == null || !trunks.send(trunk, parcel)) {
      tell(route, Fate.LOST);
    }
  }

  /** A rebuilt fund may have lost a circuit that its parent still knows. */
  void passDown(long circuit, Parcel parcel, Parcel.Postmark postmark) {
    Route route = routes.get(circuit);
    if (route != null) {
      passDown(route, parcel, postmark);
    } else if (parcel.kind() != Parcel.Kind.RETURN) {
      house.sendUp(new Message.Parcel(circuit, parcel.returned().wrap(Parcel.Postmark.NONE)));
    }
  }

  void passDown(Route route, Parcel parcel, Parcel.Postmark postmark) {
    long circuit = route.circuit;
    boolean isReturn = parcel.kind() == Parcel.Kind.RETURN;
    if (route.fund == null) {
      context.later(() -> owner.received(route.number, parcel, circuit, postmark));
    } else if (links.get(route.fund).backlog() < (isReturn ? 2L : 1L) * share()) {
      links.get(route.fund).send(new Message.Parcel(circuit, parcel.wrap(postmark)));
    } else if (!isReturn) {
      passUp(route, parcel.returned());
    }
  }

  private int share() {
    return Math.max(SHORTEST_BURST, context.limits().unacknowledged() / SHARE_OF_LINK);
  }

  void tell(long circuit, Fate fate) {
    Route route = routes.get(circuit);
    if (route != null) {
      tell(route, fate);
    }
  }

  void tell(Route route, Fate fate) {
    if (route.fund == null) {
      context.later(() -> owner.carried(route.number, fate));
    } else {
      links.get(route.fund).send(new Message.Carried(route.circuit, fate));
    }
  }

  void lostTrunk(CardKey institution) {
    for (long circuit : circuitsTo.getOrDefault(institution, List.of())) {
      Route route = Objects.requireNonNull(routes.get(circuit));
      if (route.fund == null) {
        owner.carried(route.number, Fate.LOST);
      } else {
        tell(circuit, Fate.LOST);
      }
    }
  }

  /** This ledger or its parent was rebuilt. Its own circuits are for its owner to renew. */
  void forgotten() {
    for (Route route : routes.values()) {
      announce(route);
      if (route.fund != null) {
        tell(route.circuit, Fate.FORGOTTEN);
      }
    }
  }

  long heapBytes() {
    return (long) ROUTE_BYTES * routes.size() + trunks.heapBytes();
  }

  void restore(ByteReader in) {
    in.readList(this::read).forEach(this::add);
  }

  Frozen freeze() {
    List<Route> all = List.copyOf(routes.values());
    return out ->
        out.writeList(
            all,
            (route, _) -> {
              route.institution.write(out.writeLong(route.circuit));
              out.writeNullable(route.fund, LedgerName::write).writeInt(route.number);
            });
  }

  private Route read(ByteReader in) {
    return new Route(
        in.readLong(), CardKey.read(in), in.readNullable(LedgerName::read), in.readInt());
  }
}
