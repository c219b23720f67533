package org.tidewater.ledger.mail;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;

/** The mail that stays inside an institution: its key, and the parcels of its funds' circuits. */
public final class House {
  /** The part of this ledger that has circuits. */
  public interface Listener {
    /** Addresses that nobody can foresee. */
    List<Address> drawBoxes(int count);

    void fromFund(Link fund, Message.OfCircuits message);

    void fromParent(Message.OfCircuits message);

    /** A fund has said that it takes such mail, perhaps for the first time. */
    void met(Link fund, boolean isNew);

    /** The link to this fund's parent has lost messages. */
    void lostParent();
  }

  private static final int MOST_LENT = 64;

  private final Context context;
  private final Links links;
  private final Mailbox mailbox;
  private final Listener listener;

  House(Context context, Links links, Mailbox mailbox, Listener listener) {
    this.context = context;
    this.links = links;
    this.mailbox = mailbox;
    this.listener = listener;
  }

  private boolean isSpokenOn(Link link) {
    return context.levels().with(link.neighbour()) >= Message.InHouse.LEVEL;
  }

  /** That neighbour has said what it speaks. */
  public void heard(Link neighbour, boolean isNew) {
    if (funds().anyMatch(neighbour::equals)) {
      listener.met(neighbour, isNew);
    }
  }

  /** Those that take such mail. */
  public Stream<Link> funds() {
    return mailbox.isInstitution()
        ? links.all().stream().filter(link -> mailbox.childOn(link) != null && isSpokenOn(link))
        : Stream.empty();
  }

  void reopenedAbove() {
    if (context.config().isFund()) {
      listener.lostParent();
    }
  }

  public void sendUp(Message.OfCircuits message) {
    mailbox.parent().send(message);
  }

  /** A fund that runs 0.5.0 also borrows boxes, and knocks to find siblings with cards of 0.4.0. */
  void fromFund(Tenant fund, Message.InHouse message) {
    switch (message) {
      case Message.OfCircuits mail -> listener.fromFund(requireNonNull(fund.link), mail);
      case Message.Borrow(int boxes) -> lend(fund, Math.min(boxes, MOST_LENT));
      case Message.Returned(Address box) -> mailbox.shut(fund, box);
      case Message.Knock _ -> {}
      case Message.Lent _, Message.Inside _ -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  /** It opens none of its own, and would wait for ever. It asks again if it gets none. */
  private void lend(Tenant fund, int count) {
    List<Address> boxes = listener.drawBoxes(count);
    boxes.forEach(box -> mailbox.open(fund, box, 0));
    List<Address> open = boxes.stream().filter(box -> mailbox.boxOf(fund, box) != null).toList();
    for (Address box : open) {
      requireNonNull(fund.link).send(new Message.Lent(box, box.equals(open.getLast())));
    }
  }

  /** The parent may be answering what this fund asked while it ran 0.5.0. */
  void fromParent(Message.InHouse message) {
    switch (message) {
      case Message.OfCircuits mail -> listener.fromParent(mail);
      case Message.Lent lent -> mailbox.parent().send(new Message.Shut(lent.address()));
      case Message.Inside _ -> {}
      case Message.Borrow _, Message.Returned _, Message.Knock _ ->
          context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }
}
