package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Decides which counterparties are reached by a {@link Circuit}. For that each side needs the
 * other's institution's key. A ledger that may have given out its card without one keeps the pair's
 * own channel and tells the key there, until a parcel shows that the other side has a circuit too.
 */
final class Circuits implements Switchboard.Owner {
  private final Post post;
  private final IntSupplier oldestGeneration;
  final InstitutionKey key;
  final Switchboard switchboard;

  /**
   * So many counterparties have been looked at since the key came, or a card of its own changed.
   */
  private int reviewed;

  /** If so, a card that seems new may have had a session, so each new circuit calls. */
  private boolean wasRebuilt;

  Circuits(Post post, Links links, IntSupplier oldestGeneration) {
    this.post = post;
    this.oldestGeneration = oldestGeneration;
    this.key = new InstitutionKey(post.context, post.mailbox.house());
    this.switchboard = new Switchboard(post, links, key, this);
    post.circuits = this;
  }

  /** After any change to a counterparty's cards or keys. */
  void review(Contact contact) {
    review(contact, null);
    introduce(contact);
  }

  private void introduce(Contact contact) {
    if (keyToTell() != null
        && !contact.keys.isEmpty()
        && contact.circuitInUse() == null
        && !post.siblings.include(contact.number)) {
      post.channel(contact.number).introduce();
    }
  }

  /** Null unless a counterparty may hold a card of this ledger's without it. */
  @Nullable CardKey keyToTell() {
    return isOnOwnCards() ? null : key.get();
  }

  /** A note has given the key that the counterparty's card lacks. Later ones give it again. */
  void learn(Contact contact, CardKey theirs) {
    Counterparties.Listener listener = post.listener;
    if (contact.circuit == null
        && (listener == null || !listener.hasAllegements(new Counterparty(post, contact.number)))) {
      review(contact, theirs);
      introduce(contact);
    }
  }

  private void review(Contact contact, @Nullable CardKey told) {
    if (!key.isKnown()) {
      return;
    }
    reviewed += contact.number == reviewed + 1 ? 1 : 0;
    if (contact.keys.isEmpty()) {
      return;
    }
    Circuit circuit = contact.circuit;
    // An older copy of its card does not undo the move, since the other side has shut its doors.
    CardKey theirs =
        contact
            .keys
            .cards()
            .getLast()
            .institution()
            .orElse(circuit == null ? told : circuit.institution);
    if (theirs == null) {
      return;
    } else if (theirs.equals(key.get())) {
      post.siblings.add(contact.number);
      return;
    }
    boolean hasMoved = circuit != null && !circuit.institution.equals(theirs);
    boolean mustCall = hasMoved || (circuit == null && wasRebuilt);
    if (circuit == null || hasMoved) {
      drop(contact);
      circuit = new Circuit(post, switchboard, contact.number, theirs);
      contact.circuit = circuit;
    }
    contact
        .keys
        .pairs()
        .forEach(pair -> switchboard.join(Parcel.circuitOf(pair, theirs), theirs, contact.number));
    if (hasMoved || isOnOwnCards()) {
      circuit.use();
    } else if (!circuit.isInUse()) {
      circuit.probe();
    }
    if (mustCall && circuit.isInUse()) {
      circuit.renew();
    }
    if (!needsDoors(contact)) {
      contact.keys.shutDoors();
    }
  }

  private boolean isOnOwnCards() {
    return key.isOnAllCardsFrom(oldestGeneration.getAsInt());
  }

  /** They are for a counterparty that holds a card without the key, or goes back to one. */
  boolean needsDoors(Contact contact) {
    return !isOnOwnCards()
        || ((contact.circuitInUse() == null || hasOnlyOldCards(contact))
            && !post.siblings.include(contact.number));
  }

  private static boolean hasOnlyOldCards(Contact contact) {
    return contact.keys.cards().stream().allMatch(card -> card.institution().isEmpty());
  }

  /** Its next card may be another ledger's. */
  void drop(Contact contact) {
    Circuit circuit = contact.circuitInUse();
    if (circuit != null) {
      circuit.dropUnsent();
    }
    contact.circuit = null;
  }

  void reviewAll() {
    reviewed = 0;
  }

  /** A message would outdate a drained ledger's backup. */
  boolean hasWork() {
    return (key.isOwedToFunds() || (reviewed < post.contacts.size() && key.isKnown()))
        && !post.context.closures().isDraining();
  }

  void work() {
    if (key.isOwedToFunds()) {
      key.tellFunds();
    } else {
      review(post.contact(reviewed + 1));
    }
  }

  void rebuilt() {
    wasRebuilt = true;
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
      switchboard.post(circuit, parcel.returned());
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
        all.add(
            Frozen.inOrder(
                out -> circuit.institution.write(out.writeInt(contact.number)), circuit.freeze()));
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
      Contact contact = post.contact(in.readInt());
      contact.circuit = new Circuit(post, switchboard, contact.number, CardKey.read(in));
      contact.circuit.restore(in);
    }
  }
}
