package org.tidewater.ledger.mail;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.mail.Boxes.Box;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.LedgerName;

/**
 * The mail that stays inside an institution. Its funds borrow its boxes, so that no hop above can
 * tell whose a box is, and learn which of their counterparties are in the same institution.
 */
public final class House {
  /** The part of this ledger that has spare boxes and doors. */
  public interface Listener {
    void borrows(LedgerName fund, int boxes);

    void lent(Address box, boolean isLast);

    void returned(Address box);

    /** The counterparty of the door with this label is in this institution. */
    void isInside(int label);

    void fromFund(Link fund, Message.OfCircuits message);

    void fromParent(Message.OfCircuits message);

    /** A fund has said that it takes such mail, perhaps for the first time. */
    void met(Link fund, boolean isNew);

    /** The link to this fund's parent has lost messages. */
    void lostParent();
  }

  /** The label of a box that nobody has been given. */
  public static final int SPARE = 0;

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

  /** Whether this is a fund whose parent takes such mail. */
  public boolean goesOnAbove() {
    return context.config().isFund() && isSpokenOn(mailbox.parent());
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

  public void borrow(int boxes) {
    mailbox.parent().send(new Message.Borrow(boxes));
  }

  /** Each loan is made up for with new boxes, so a fund could otherwise fill the parent's link. */
  public boolean mayLend() {
    return mailbox.hasRoomOnLink();
  }

  public void lend(LedgerName fund, Address box, boolean isLast) {
    Link link = links.get(fund);
    hand(box, mailbox.own(), requireNonNull(mailbox.childOn(link)));
    link.send(new Message.Lent(box, isLast));
  }

  public void giveBack(Address address) {
    Box box = mailbox.boxOf(mailbox.own(), address);
    if (box != null) {
      mailbox.boxes().remove(box, mailbox.own());
      mailbox.parent().send(new Message.Returned(address));
    }
  }

  private boolean hand(Address address, Tenant from, Tenant to) {
    Box box = mailbox.boxOf(from, address);
    if (box != null) {
      mailbox.boxes().remove(box, from);
      mailbox.boxes().add(address, to, SPARE);
    }
    return box != null;
  }

  /** Finds out whether a pair's other door is in this institution too. */
  public void knock(Address own, Address theirs) {
    knock(mailbox.own(), new Message.Knock(own, theirs));
  }

  private void knock(Tenant asker, Message.Knock knock) {
    Box theirs = mailbox.boxes().find(knock.theirs());
    if (theirs != null) {
      tellInside(theirs);
      tellInside(mailbox.boxOf(asker, knock.own()));
    } else if (goesOnAbove()) {
      mailbox.parent().send(knock);
    }
  }

  private void tellInside(@Nullable Box door) {
    if (door == null || !door.address().isDoor()) {
      return;
    }
    Link below = mailbox.tenantOf(door).link;
    if (below == null) {
      listener.isInside(door.label());
    } else if (isSpokenOn(below)) {
      below.send(new Message.Inside(door.address()));
    }
  }

  void fromFund(Tenant fund, Message.InHouse message) {
    switch (message) {
      case Message.Borrow(int boxes) ->
          listener.borrows(requireNonNull(fund.link).neighbour(), boxes);
      case Message.Returned(Address box) -> {
        if (!box.isDoor() && hand(box, fund, mailbox.own())) {
          listener.returned(box);
        }
      }
      case Message.Knock knock -> knock(fund, knock);
      case Message.OfCircuits mail -> listener.fromFund(requireNonNull(fund.link), mail);
      case Message.Lent _, Message.Inside _ -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  void fromParent(Message.InHouse message) {
    switch (message) {
      case Message.Lent(Address box, boolean isLast) -> {
        if (mailbox.boxes().find(box) == null) {
          mailbox.boxes().add(box, mailbox.own(), SPARE);
          listener.lent(box, isLast);
        }
      }
      case Message.Inside(Address door) -> tellInside(mailbox.boxes().find(door));
      case Message.OfCircuits mail -> listener.fromParent(mail);
      case Message.Borrow _, Message.Returned _, Message.Knock _ ->
          context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }
}
