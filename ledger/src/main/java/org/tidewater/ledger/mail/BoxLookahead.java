package org.tidewater.ledger.mail;

import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Digests;
import org.tidewater.protocol.message.Message;

/** Loads the boxes that a stretch of mail will name, so that their cache misses overlap. */
public final class BoxLookahead {
  private final Mailbox mailbox;
  private final Digests addresses;

  BoxLookahead(Mailbox mailbox, int most) {
    this.mailbox = mailbox;
    this.addresses = new Digests(most);
  }

  public void note(Link sender, Message.Mail mail) {
    switch (mail) {
      case Message.Box box -> addresses.add(mailbox.boxes().digestOf(box.address()));
      case Message.Shut shut -> addresses.add(mailbox.boxes().digestOf(shut.address()));
      case Message.Note note when mailbox.deliversFrom(sender) ->
          addresses.add(mailbox.boxes().digestOf(note.address()));
      default -> {}
    }
  }

  public long load() {
    long sum = mailbox.boxes().touchAll(addresses);
    addresses.clear();
    return sum;
  }
}
