package org.tidewater.ledger.trade;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.WaitingRoom;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Everywhere that a party waits with nothing locked: for funds, for its parent, or for its turn in
 * a crowd. Each knows it by its number. Most parties never wait, so only one that {@link
 * PartyRow#mayBeWaiting} is indexed by number, or looked for here.
 */
final class WaitingParties {
  private final Context context;
  private final PartyTable table;
  private final Function<Tree, Relay> relays;
  private final LongConsumer advance;
  private final WaitingRoom room;
  private final StrandedParties stranded;

  /** Those whose EXPECT the parent has no room for. */
  private final StrandedParties crowdedOut;

  private final Crowd crowd;

  WaitingParties(
      Context context,
      PartyTable table,
      Book book,
      Function<Tree, Relay> relays,
      LongSupplier lagMillis,
      BooleanSupplier hasDesks,
      LongConsumer advance) {
    this.context = context;
    this.table = table;
    this.relays = relays;
    this.advance = advance;
    this.room = new WaitingRoom(context, new EnrolledParties(table, book, advance), hasDesks);
    this.crowd =
        new Crowd(
            context,
            lagMillis,
            number -> context.ladder().expiryMillis(table.get(number).deadline()));
    this.stranded = new StrandedParties(tree -> relay(tree).isParentCongested());
    this.crowdedOut =
        new StrandedParties(
            tree -> !relay(tree).hasRoomToExpect() || relay(tree).isParentCongested());
  }

  /** See {@link WaitingRoom}, as for the next few. */
  boolean waitIfShort(PartyRow row, ResolvedLeg stake) {
    return mayHaveToWait(row, stake)
        && room.waitIfShort(table.enrol(row), row.priority(), stake, row.failures() > 0);
  }

  boolean waitIfCannotLock(PartyRow row, ResolvedLeg stake) {
    return mayHaveToWait(row, stake)
        && room.waitIfCannotLock(table.enrol(row), row.priority(), stake);
  }

  private boolean mayHaveToWait(PartyRow row, ResolvedLeg stake) {
    return row.mayBeWaiting() || !stake.isFunded() || room.isContested(stake);
  }

  void locked(PartyRow row) {
    if (row.mayBeWaiting()) {
      room.locked(row.number());
    }
  }

  void takeLien(PartyRow row, ResolvedLeg stake) {
    room.takeLien(table.enrol(row), row.priority(), stake);
  }

  /** Sets a party aside if either leg needs a parent that is taking no work. */
  boolean waitIfStranded(PartyRow row) {
    if (row.scope().stepsUp() == 0) {
      return false;
    } else if (row.has(OUT) && relay(row.tree(OUT)).isParentCongested()) {
      stranded.add(row.tree(OUT), table.enrol(row));
    } else if (row.has(IN) && relay(row.tree(IN)).isParentCongested()) {
      stranded.add(row.tree(IN), table.enrol(row));
    } else if (row.has(IN) && !relay(row.tree(IN)).hasRoomToExpect()) {
      crowdedOut.add(row.tree(IN), table.enrol(row));
    } else {
      return false;
    }
    room.leaveLine(row.number());
    return true;
  }

  /** Whether a party may begin now. Otherwise it is set aside until it may. */
  boolean takeTurn(PartyRow row) {
    if (!row.isDeferred()) {
      return row.holdsSecret()
          || row.scope().isInternal()
          || !crowd.detains(row.number())
          || crowd.takeTurn(table.enrol(row));
    } else if (crowd.takeTurn(table.enrol(row))) {
      return true;
    }
    // Its seller is likely to be in a crowd too, and so not at the cash root in time for a bid.
    row.dropTag();
    return false;
  }

  void stop(PartyRow row) {
    if (row.mayBeWaiting()) {
      room.leave(row.number());
      stranded.remove(row.number());
      crowdedOut.remove(row.number());
      crowd.remove(row.number());
    }
  }

  boolean isStranded(long number) {
    return stranded.contains(number) || crowdedOut.contains(number) || crowd.contains(number);
  }

  /** All for which {@link #isStranded} holds. */
  long[] strandedNumbers() {
    return Stream.of(stranded.numbers(), crowdedOut.numbers(), crowd.numbers())
        .flatMap(Function.identity())
        .mapToLong(Long::longValue)
        .toArray();
  }

  WaitingRoom room() {
    return room;
  }

  Crowd crowd() {
    return crowd;
  }

  /** The crowd's timers are apart, since they run before the parties' own. */
  void runTimers() {
    room.runTimers();
    stranded.resume(advance);
    crowdedOut.resume(advance);
  }

  long nextTimerMillis() {
    return stranded.canResume() || crowdedOut.canResume()
        ? context.nowMillis()
        : Math.min(crowd.nextTimerMillis(), room.nextTimerMillis());
  }

  /** A snapshot has the pacing state in the middle of this. */
  Frozen freeze(Book book, Frozen pacing) {
    return Frozen.inOrder(
        room.freeze(book),
        Frozen.copyOf(stranded::write),
        pacing,
        Frozen.copyOf(crowdedOut::write),
        Frozen.copyOf(crowd::write));
  }

  void restore(ByteReader in, Book book, Runnable restorePacing) {
    room.restore(in, book);
    stranded.restore(in);
    restorePacing.run();
    if (!in.isBefore(2)) {
      crowdedOut.restore(in);
      crowd.restore(in);
    }
  }

  private Relay relay(Tree tree) {
    return relays.apply(tree);
  }
}
