package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.wire.ByteReader;

/** What a migration of the books leaves for the running ledger to do, since it sends messages. */
final class Leftovers {
  private static final int MOST_SHUT_AT_ONCE = 256;

  private final Post post;

  /** Counterparties whose cards no longer count, and whose instructions are yet to be held. */
  private final List<Integer> outdated = new ArrayList<>();

  /** Open, and of no more use. */
  private final Addresses boxes = new Addresses();

  Leftovers(Post post) {
    this.post = post;
  }

  boolean hasWork() {
    return !outdated.isEmpty() || mayShut();
  }

  /** A message would outdate a drained ledger's backup. */
  private boolean mayShut() {
    return !boxes.isEmpty() && !post.context.closures().isDraining();
  }

  void work() {
    while (!outdated.isEmpty()) {
      Counterparty counterparty = new Counterparty(post, outdated.removeLast());
      post.tell(listener -> listener.revoked(counterparty));
      post.tell(listener -> listener.restarted(counterparty));
    }
    for (int left = MOST_SHUT_AT_ONCE; left > 0 && mayShut(); left--) {
      post.mailbox.shut(boxes.removeFirst());
    }
  }

  Section section() {
    return Section.flat(
        "card-leftovers",
        out -> boxes.write(out.writeList(outdated, (number, _) -> out.writeInt(number))),
        in -> {
          outdated.addAll(in.readList(ByteReader::readInt));
          boxes.restore(in);
        });
  }
}
