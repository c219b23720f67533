package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.WaitingRoom;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The trades and transfers that this ledger is party to and that are still open. */
public final class Parties {
  /** Clients choose these keys, and a hash table needs their order to stay fast if they collide. */
  private record Name(ClientId client, Reference reference) implements Comparable<Name> {
    @Override
    public int compareTo(Name other) {
      int byReference = reference.compareTo(other.reference);
      return byReference != 0 ? byReference : client.compareTo(other.client);
    }
  }

  private record Part(HashLock hash, boolean holdsSecret) implements Comparable<Part> {
    @Override
    public int compareTo(Part other) {
      int byHash = hash.compareTo(other.hash);
      return byHash != 0 ? byHash : Boolean.compare(holdsSecret, other.holdsSecret);
    }
  }

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Function<Tree, Relay> relays;
  private final WaitingRoom room;
  private final Stranded stranded;
  private final Pacer pacer;
  private final Agenda<Long> timers = new Agenda<>();
  private final Map<Long, Party> byNumber = new LinkedHashMap<>();
  private final Map<Name, Party> unfinished = new LinkedHashMap<>();
  private final Set<Part> parts = new LinkedHashSet<>();
  private long lastNumber;
  private long weight;

  public Parties(Context context, Book book, Archive archive, Function<Tree, Relay> relays) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.relays = relays;
    this.room = new WaitingRoom(context, this::advance);
    this.pacer = new Pacer(context);
    this.stranded = new Stranded(tree -> relay(tree).isParentCongested());
  }

  void start(
      ClientId client,
      Reference reference,
      Order.Settle order,
      HashLock hash,
      @Nullable Secret secret) {
    Party party =
        new Party(
            this,
            context,
            book,
            new Party.Brief(++lastNumber, client, reference, order, hash, secret));
    add(party);
    pacer.started(order);
    party.advance();
  }

  private void add(Party party) {
    Party.Brief brief = party.brief();
    byNumber.put(brief.number(), party);
    weight += brief.order().weight();
    if (!party.isFinished()) {
      unfinished.put(new Name(brief.client(), brief.reference()), party);
      parts.add(new Part(brief.hash(), brief.order().holdsSecret()));
      pacer.opened(brief.order());
    }
  }

  private void advance(long number) {
    Party party = byNumber.get(number);
    if (party != null) {
      party.advance();
    }
  }

  void finish(Party.Brief brief, Status outcome, boolean cancelRequested) {
    unfinished.remove(new Name(brief.client(), brief.reference()));
    parts.remove(new Part(brief.hash(), brief.order().holdsSecret()));
    pacer.finished(brief.order());
    room.leave(brief.number());
    stranded.remove(brief.number());
    archive.add(
        brief.client(), brief.reference(), brief.order(), brief.hash(), outcome, cancelRequested);
  }

  void forget(Party.Brief brief) {
    if (byNumber.remove(brief.number()) != null) {
      weight -= brief.order().weight();
    }
  }

  @Nullable Party find(ClientId client, Reference reference) {
    return unfinished.get(new Name(client, reference));
  }

  boolean isPlaying(HashLock hash, boolean holdsSecret) {
    return parts.contains(new Part(hash, holdsSecret));
  }

  Relay relay(Tree tree) {
    return relays.apply(tree);
  }

  Agenda<Long> timers() {
    return timers;
  }

  Pacer pacer() {
    return pacer;
  }

  Stranded stranded() {
    return stranded;
  }

  public WaitingRoom room() {
    return room;
  }

  public int size() {
    return byNumber.size();
  }

  /** The sum of their orders' weights. */
  long weight() {
    return weight;
  }

  public Holder get(long number) {
    return requireNonNull(byNumber.get(number), "no such party");
  }

  public void runTimers() {
    timers.fire(context.nowMillis(), this::advance);
    room.runTimers();
    stranded.resume(this::advance);
  }

  public long nextTimerMillis() {
    return stranded.canResume()
        ? context.nowMillis()
        : Math.min(timers.nextMillis(), room.nextTimerMillis());
  }

  public void write(ByteWriter out) {
    out.writeLong(lastNumber).writeInt(byNumber.size());
    for (Party party : byNumber.values()) {
      Party.Brief brief = party.brief();
      brief.client().write(out.writeLong(brief.number()));
      brief.reference().write(out);
      OrderCodec.write(brief.order(), out);
      brief.hash().write(out);
      party.write(out.writeNullable(brief.secret(), Secret::write));
    }
    room.write(out);
    stranded.write(out);
    pacer.write(out);
  }

  public void restore(ByteReader in) {
    lastNumber = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      Party.Brief brief =
          new Party.Brief(
              in.readLong(),
              ClientId.read(in),
              Reference.read(in),
              (Order.Settle) OrderCodec.read(in),
              HashLock.read(in),
              in.readNullable(Secret::read));
      Party party = new Party(this, context, book, brief);
      party.restore(in);
      add(party);
    }
    room.restore(in, book);
    stranded.restore(in);
    pacer.restore(in);
  }
}
