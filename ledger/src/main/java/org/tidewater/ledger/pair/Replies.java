package org.tidewater.ledger.pair;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Notes from a ticket's taker to its issuer, who need no cards. They are sealed as a call is. */
public final class Replies {
  /** No counterparty has this number. */
  static final int LABEL = Integer.MAX_VALUE;

  private final Post post;

  Mailbox.@Nullable Owner owner;

  Replies(Post post) {
    this.post = post;
  }

  public void listen(Mailbox.Owner listener) {
    owner = listener;
  }

  public Address doorOf(ReplyKey key) {
    return post.ciphers.door(key.toSecret());
  }

  public void open(Address door) {
    post.mailbox.open(door, LABEL);
  }

  public void shut(Address door) {
    post.mailbox.shut(door);
  }

  public void send(ReplyKey key, ByteWriter text) {
    post.mailbox.post(post.ciphers.seal(key.toSecret(), doorOf(key), text.view()));
  }

  /** Null unless it was sealed with this key. */
  public @Nullable ByteReader read(ReplyKey key, Message.Note note) {
    return post.ciphers.open(key.toSecret(), note);
  }
}
