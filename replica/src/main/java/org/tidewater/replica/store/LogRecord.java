package org.tidewater.replica.store;

import java.util.function.BiConsumer;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;

/** What the write-ahead log says of one replica. Each follows its ledger's name. */
sealed interface LogRecord {
  record Voted(Vote vote) implements LogRecord {}

  /** They replace any with the same or a later index. */
  record Entries(long committed, EntryRun run) implements LogRecord {}

  record Doubt(boolean doubted) implements LogRecord {}

  /** A start must find a snapshot from this position on, and every segment from this one on. */
  record Needs(Position snapshot, long oldestSegment) implements LogRecord {}

  /** An agreed time that the replica has seen. */
  record Time(long agreedMillis) implements LogRecord {}

  /** All that starts have found so far. */
  record Lost(Losses losses) implements LogRecord {}

  /** A snapshot up to this entry may be of wrong books. With 0, none may. */
  record Unconfirmed(long index) implements LogRecord {}

  default void write(LedgerName ledger, ByteWriter out) {
    ledger.write(out);
    switch (this) {
      case Voted(Vote vote) -> out.writeByte(1).writeInt(vote.term()).writeInt(vote.candidate());
      case Entries(long committed, EntryRun run) ->
          run.write(out.writeByte(2).writeLong(committed));
      case Doubt(boolean doubted) -> out.writeByte(3).writeBoolean(doubted);
      case Needs(Position snapshot, long oldestSegment) -> {
        snapshot.write(out.writeByte(4));
        out.writeLong(oldestSegment);
      }
      case Time(long agreedMillis) -> out.writeByte(5).writeLong(agreedMillis);
      case Lost(Losses losses) -> losses.write(out.writeByte(6));
      case Unconfirmed(long index) -> out.writeByte(7).writeLong(index);
    }
  }

  static void readAll(ByteReader batch, BiConsumer<LedgerName, LogRecord> records) {
    while (batch.remaining() > 0) {
      records.accept(LedgerName.read(batch), read(batch));
    }
  }

  private static LogRecord read(ByteReader in) {
    return switch (in.readByte()) {
      case 1 -> new Voted(new Vote(in.readInt(), in.readInt()));
      case 2 -> new Entries(in.readLong(), EntryRun.read(in));
      case 3 -> new Doubt(in.readBoolean());
      case 4 -> new Needs(Position.read(in), in.readLong());
      case 5 -> new Time(in.readLong());
      case 6 -> new Lost(Losses.read(in));
      case 7 -> new Unconfirmed(in.readLong());
      default -> throw new MalformedException("unknown record in the write-ahead log");
    };
  }
}
