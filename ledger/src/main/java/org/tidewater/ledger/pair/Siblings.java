package org.tidewater.ledger.pair;

import java.util.BitSet;
import org.tidewater.ledger.section.Section;

/**
 * The counterparties that are in this ledger's own institution. A trade by name with one would go
 * through the roots. Names on cards are chosen freely, so a pair is known by its two doors.
 */
final class Siblings {
  private final Post post;

  // By each counterparty's number.
  private final BitSet asked = new BitSet();
  private final BitSet inside = new BitSet();

  Siblings(Post post) {
    this.post = post;
  }

  boolean include(int number) {
    return inside.get(number);
  }

  void add(int number) {
    inside.set(number);
  }

  /** Its next card may be another ledger's. */
  void forget(int number) {
    inside.clear(number);
  }

  /** It has a new door. */
  void askAgain(int number) {
    asked.clear(number);
  }

  /** A message would outdate a drained ledger's backup. */
  boolean hasQuestion() {
    return asked.nextClearBit(1) <= post.contacts.size()
        && (!post.context.config().isFund() || post.mailbox.house().goesOnAbove())
        && !post.context.closures().isDraining();
  }

  void askNext() {
    int number = asked.nextClearBit(1);
    asked.set(number);
    post.contact(number).keys.knock();
  }

  Section section() {
    return Section.flat(
        "siblings",
        out -> out.writeBytes(asked.toByteArray()).writeBytes(inside.toByteArray()),
        in -> {
          asked.or(BitSet.valueOf(in.readBytes()));
          inside.or(BitSet.valueOf(in.readBytes()));
        });
  }
}
