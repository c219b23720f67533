package org.tidewater.ledger.pair;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.mail.House;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.LedgerName;

/**
 * Gets spare boxes to the channels and funds that wait for them. A fund borrows each box from its
 * parent when a note needs it, and keeps none spare. So an institution opens the same boxes whether
 * its pairs are on one ledger or on many. The rules are those of model/loans.pml.
 */
final class Loans {
  /** Only a rebuild loses a request, and each repeat is served, so repeats grow rarer. */
  private static final long FIRST_REPEAT_MILLIS = 4_000;

  private static final long LOOK_AGAIN_MILLIS = 1_000;

  /** A fund, or else the channel with that number. */
  private record Borrower(@Nullable LedgerName fund, int channel) {}

  private final Post post;
  private final SpareBoxes spare;
  private final House house;

  /** How many each wants, in the order of their turns. */
  private final SequencedMap<Borrower, Integer> waiting = new LinkedHashMap<>();

  /** How long an answer is given, or 0 if none is awaited. */
  private long patienceMillis;

  private long dueMillis = Timers.NEVER;
  private boolean isServing;

  Loans(Post post) {
    this.post = post;
    this.spare = post.spare;
    this.house = post.mailbox.house();
  }

  /** How many a note may take now. */
  int atHand() {
    return isServing || !spare.areBorrowed() ? spare.size() : 0;
  }

  /** Has the institution open its spare boxes, before any note needs them. */
  void prepare() {
    if (spare.areBorrowed()) {
      house.borrow(0);
    }
    spare.plan();
  }

  /** Returns when the channel should look again, if it will not be told. */
  long await(int channel, int boxes) {
    if (!spare.areBorrowed()) {
      spare.plan();
      return spare.dueMillis();
    }
    waiting.put(new Borrower(null, channel), boxes);
    seekMore();
    return Timers.NEVER;
  }

  void borrows(LedgerName fund, int boxes) {
    if (boxes == 0) {
      prepare();
      return;
    }
    waiting.put(new Borrower(fund, 0), Math.min(boxes, SpareBoxes.MOST));
    if (spare.areBorrowed()) {
      seekMore();
    } else {
      serve();
    }
  }

  void lent(Address box, boolean isLast) {
    spare.add(box);
    if (isLast) {
      patienceMillis = 0;
      serve();
    }
  }

  /** Gives each one turn, for as long as there are boxes. */
  void serve() {
    isServing = true;
    for (int turns = waiting.size(); turns > 0 && mayServeNext(); turns--) {
      Map.Entry<Borrower, Integer> next = waiting.pollFirstEntry();
      LedgerName fund = next.getKey().fund();
      if (fund != null) {
        lend(fund, next.getValue());
      } else if (post.conduit(next.getKey().channel()) instanceof Channel channel) {
        channel.advance();
      }
    }
    isServing = false;
    seekMore();
  }

  private boolean mayServeNext() {
    return spare.size() >= Math.min(waiting.firstEntry().getValue(), Channel.FEWEST_BOXES)
        && (spare.areBorrowed() || house.mayLend());
  }

  private void lend(LedgerName fund, int wanted) {
    for (int left = Math.min(wanted, Math.max(Channel.FEWEST_BOXES, spare.beyondReserve()));
        left > 0;
        left--) {
      house.lend(fund, spare.take(SpareBoxes.LABEL), left == 1);
    }
  }

  private void seekMore() {
    if (isServing || patienceMillis > 0) {
      return;
    }
    dueMillis = Timers.NEVER;
    if (spare.areBorrowed()) {
      spare.giveAllBack();
      if (!waiting.isEmpty()) {
        ask(FIRST_REPEAT_MILLIS);
      }
    } else if (!waiting.isEmpty()) {
      spare.plan();
      dueMillis = post.context.nowMillis() + LOOK_AGAIN_MILLIS;
    }
  }

  private void ask(long millis) {
    patienceMillis = millis;
    dueMillis = post.context.nowMillis() + millis;
    house.borrow(waiting.values().stream().mapToInt(Integer::intValue).sum());
  }

  /** Its request may have been lost, so it asks again at once. */
  void doubt() {
    if (patienceMillis > 0) {
      patienceMillis = FIRST_REPEAT_MILLIS / 2;
      dueMillis = post.context.nowMillis() + 1;
    }
  }

  long dueMillis() {
    return dueMillis;
  }

  void runTimer() {
    if (patienceMillis > 0 && spare.areBorrowed()) {
      ask(2 * patienceMillis);
    } else {
      patienceMillis = 0;
      serve();
    }
  }

  private record Want(Borrower borrower, int boxes) {}

  private record Stored(List<Want> waiting, long patienceMillis, long dueMillis) {}

  Section section() {
    return Section.ofRecord(
        "loans",
        Stored.class,
        () ->
            new Stored(
                waiting.entrySet().stream()
                    .map(one -> new Want(one.getKey(), one.getValue()))
                    .toList(),
                patienceMillis,
                dueMillis),
        stored -> {
          stored.waiting().forEach(want -> waiting.put(want.borrower(), want.boxes()));
          patienceMillis = stored.patienceMillis();
          dueMillis = stored.dueMillis();
        });
  }
}
