package org.tidewater.ledger.match;

import java.util.function.Consumer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;

/** The FIFO way from one venue to the other: the roots' link, or a call inside an institution. */
public interface Bridge {
  void send(Message.Across message);

  /** Of this lock. Only a root leaves its {@code memo} with the other, as for the next. */
  void sendMatched(OpenRecord lock, Tag tag, Seals.Match memo);

  void sendDecided(OpenRecord lock, Secret secret, Seals.Match memo);

  boolean isCongested();

  boolean isFull();

  /** Whether the other venue is another ledger, with another clock. */
  boolean isRemote();

  /** Between the two roots. */
  record Remote(Link link, Context context) implements Bridge {
    @Override
    public void send(Message.Across message) {
      link.send(message);
    }

    @Override
    public void sendMatched(OpenRecord lock, Tag tag, Seals.Match memo) {
      link.sendMatched(lock.hash(), lock.cutoffMillis(), tag, memo);
    }

    @Override
    public void sendDecided(OpenRecord lock, Secret secret, Seals.Match memo) {
      link.sendDecided(lock.hash(), lock.cutoffMillis(), secret, memo);
    }

    @Override
    public boolean isCongested() {
      return link.isCongested(context.limits());
    }

    @Override
    public boolean isFull() {
      return link.isFull(context.limits());
    }

    @Override
    public boolean isRemote() {
      return true;
    }
  }

  /** Inside one ledger. A message arrives within the command that sent it. */
  record Local(Context context, Consumer<Message.Across> otherVenue) implements Bridge {
    @Override
    public void send(Message.Across message) {
      context.later(() -> otherVenue.accept(message));
    }

    @Override
    public void sendMatched(OpenRecord lock, Tag tag, Seals.Match memo) {
      send(new Message.Matched(lock.attempt(), tag));
    }

    @Override
    public void sendDecided(OpenRecord lock, Secret secret, Seals.Match memo) {
      send(new Message.Decided(lock.attempt(), secret));
    }

    @Override
    public boolean isCongested() {
      return false;
    }

    @Override
    public boolean isFull() {
      return false;
    }

    @Override
    public boolean isRemote() {
      return false;
    }
  }
}
