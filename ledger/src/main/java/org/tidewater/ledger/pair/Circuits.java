package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Gives each live counterparty in another institution a {@link Circuit}, once this ledger knows its
 * own institution's key.
 */
final class Circuits implements Switchboard.Owner {
  /** Each may have to agree on a key. */
  private static final int MOST_REVIEWS_AT_ONCE = 32;

  private static final int MOST_TIMERS_AT_ONCE = 256;

  private final Post post;
  private final InstitutionKey key;
  private final Timers timers = new Timers();
  final Switchboard switchboard;

  /** So many counterparties have been looked at since the key came. */
  private int reviewed;

  /** If so, a card that seems new may have had a session, so each new circuit calls. */
  private boolean wasRebuilt;

  Circuits(Post post, Links links) {
    this.post = post;
    this.key = post.key;
    this.switchboard = new Switchboard(post, links, this);
  }

  /**
   * After a counterparty has got a card or a key.
   *
   * @param isNew whether the two cannot have spoken before
   */
  void review(Contact contact, boolean isNew) {
    if (!key.isKnown()) {
      return;
    }
    reviewed += contact.number == reviewed + 1 ? 1 : 0;
    Counterparty counterparty = new Counterparty(post, contact.number);
    if (contact.circuit != null) {
      contact.circuit.join();
    } else if (counterparty.isLive() && !counterparty.isInside()) {
      Circuit circuit = open(contact.number);
      circuit.join();
      if (!isNew || wasRebuilt) {
        circuit.renew();
      }
    }
  }

  private Circuit open(int number) {
    Circuit circuit = new Circuit(post, switchboard, timers, number);
    new Counterparty(post, number).setCircuit(circuit);
    return circuit;
  }

  /** After some of a counterparty's cards are revoked. */
  void restart(Contact contact) {
    Circuit circuit = contact.circuit;
    if (circuit != null && !contact.keys.isEmpty()) {
      circuit.renew();
      return;
    } else if (circuit != null) {
      circuit.close();
    }
    post.tell(listener -> listener.restarted(new Counterparty(post, contact.number)));
  }

  /** A message would outdate a drained ledger's backup. */
  private boolean hasWork() {
    return (key.isOwedToFunds() || (reviewed < post.contacts.size() && key.isKnown()))
        && !post.context.closures().isDraining();
  }

  void runTimers() {
    for (int left = MOST_REVIEWS_AT_ONCE; left > 0 && hasWork(); left--) {
      if (key.isOwedToFunds()) {
        key.tellFunds();
      } else {
        review(post.contact(reviewed + 1), false);
      }
    }
    for (int left = MOST_TIMERS_AT_ONCE;
        left > 0 && timers.isDue(post.context.nowMillis());
        left--) {
      Objects.requireNonNull(post.contact(timers.poll()).circuit).retry();
    }
    switchboard.trunks.runTimers();
  }

  long nextTimerMillis() {
    return hasWork()
        ? post.context.nowMillis()
        : Math.min(timers.nextMillis(), switchboard.trunks.nextTimerMillis());
  }

  void rebuilt() {
    wasRebuilt = true;
    switchboard.trunks.renewChannels();
    forgotten();
  }

  /** This ledger or its parent was rebuilt. */
  void forgotten() {
    switchboard.forgotten();
    post.contacts.stream()
        .map(each -> each.circuit)
        .filter(Objects::nonNull)
        .forEach(circuit -> circuit.carried(Message.Carried.Fate.FORGOTTEN));
  }

  void fromFund(Link fund, Message.OfCircuits message) {
    switch (message) {
      case Message.Join join -> switchboard.join(fund.neighbour(), join);
      case Message.Parcel(long circuit, Envelope contents) ->
          switchboard.post(fund.neighbour(), circuit, Parcel.in(contents));
      case Message.Institution _, Message.Carried _ ->
          post.context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  void fromParent(Message.OfCircuits message) {
    switch (message) {
      case Message.Institution institution -> key.hear(institution);
      case Message.Parcel(long circuit, Envelope contents) ->
          switchboard.passDown(circuit, Parcel.in(contents), Parcel.postmarkOn(contents));
      case Message.Carried carried -> switchboard.tell(carried.circuit(), carried.fate());
      case Message.Join _ -> post.context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  @Override
  public void received(int number, Parcel parcel, long circuit, Parcel.Postmark postmark) {
    Contact contact = post.contact(number);
    PairKey pairKey = contact.keys.ofPair(parcel.pair());
    boolean isReturn = parcel.kind() == Parcel.Kind.RETURN;
    if (contact.circuit != null && isReturn) {
      contact.circuit.lost();
    } else if (contact.circuit != null && pairKey != null) {
      contact.circuit.receive(parcel, pairKey, postmark);
    } else if (!isReturn) {
      switchboard.post(switchboard.routeOf(circuit), parcel.returned());
    }
  }

  @Override
  public void carried(int number, Message.Carried.Fate fate) {
    Circuit circuit = post.contact(number).circuit;
    if (circuit != null) {
      circuit.carried(fate);
    }
  }

  Section section() {
    return new Section("circuits", this::freeze, this::restore);
  }

  private Frozen freeze() {
    List<Frozen> all = new ArrayList<>();
    for (Contact contact : post.contacts) {
      Circuit circuit = contact.circuit;
      if (circuit != null) {
        all.add(Frozen.inOrder(out -> out.writeInt(contact.number), circuit.freeze()));
      }
    }
    return Frozen.inOrder(
        Frozen.copyOf(out -> key.write(out.writeInt(reviewed).writeBoolean(wasRebuilt))),
        switchboard.freeze(),
        switchboard.trunks.freeze(),
        out -> out.writeList(all, (circuit, _) -> circuit.writeTo(out)));
  }

  private void restore(ByteReader in) {
    reviewed = in.readInt();
    wasRebuilt = in.readBoolean();
    key.restore(in);
    switchboard.restore(in);
    switchboard.trunks.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      open(in.readInt()).restore(in);
    }
  }
}
