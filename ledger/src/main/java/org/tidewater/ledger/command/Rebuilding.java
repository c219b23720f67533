package org.tidewater.ledger.command;

import java.util.List;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** What a leader logs to rebuild its ledger, or to answer a neighbour that is being rebuilt. */
public sealed interface Rebuilding extends Command.Recovering {
  /**
   * An operator has given up whatever only these books knew.
   *
   * @param forgotten the children that are known to have joined since
   */
  record Begin(long timeMillis, List<Newcomer> forgotten) implements Rebuilding {}

  /** That neighbour is being rebuilt, so all that is on its way over their link is dropped. */
  record Cut(LedgerName asker, Testimony.Request request) implements Rebuilding {}

  /** A page of a neighbour's answer to the request that had this id. */
  record Heard(LedgerName from, long id, Testimony page) implements Rebuilding {}

  /** That child has shown a root's own seal on a settlement that these books lack. */
  record Disproved(LedgerName child, Testimony.Posted proof) implements Rebuilding {}

  /** A custodian or a bank waits no longer for its children. */
  record GoOn() implements Rebuilding {}

  /** Goes on with what has been heard. A step handles one settlement or instruction. */
  record BookMore(int steps) implements Rebuilding {}

  /** What this ledger's own journal says of attempts that its neighbours have named. */
  record Recalled(List<Attempt> attempts, boolean areBooked) implements Rebuilding {}

  default void write(ByteWriter out) {
    switch (this) {
      case Begin(long timeMillis, List<Newcomer> forgotten) ->
          out.writeByte(1).writeLong(timeMillis).writeList(forgotten, Newcomer::write);
      case Cut(LedgerName asker, Testimony.Request request) -> {
        asker.write(out.writeByte(2));
        request.write(out);
      }
      case Heard(LedgerName from, long id, Testimony page) -> {
        from.write(out.writeByte(3));
        page.write(out.writeLong(id));
      }
      case Disproved(LedgerName child, Testimony.Posted proof) -> {
        child.write(out.writeByte(7));
        Testimony.writeItem(proof, out);
      }
      case GoOn() -> out.writeByte(4);
      case BookMore(int steps) -> out.writeByte(6).writeInt(steps);
      case Recalled(List<Attempt> attempts, boolean areBooked) ->
          out.writeByte(5).writeList(attempts, Attempt::write).writeBoolean(areBooked);
    }
  }

  static Rebuilding read(ByteReader in) {
    return switch (in.readByte()) {
      case 1 -> new Begin(in.readLong(), in.readList(Newcomer::read));
      case 2 -> new Cut(LedgerName.read(in), Testimony.Request.read(in));
      case 3 -> new Heard(LedgerName.read(in), in.readLong(), Testimony.read(in));
      case 4 -> new GoOn();
      case 5 -> new Recalled(in.readList(Attempt::read), in.readBoolean());
      case 6 -> new BookMore(in.readInt());
      case 7 -> new Disproved(LedgerName.read(in), readPosted(in));
      default -> throw new MalformedException("no such step of a rebuild");
    };
  }

  private static Testimony.Posted readPosted(ByteReader in) {
    if (Testimony.readItem(in) instanceof Testimony.Posted posted) {
      return posted;
    }
    throw new MalformedException("only a posting proves a loss");
  }
}
