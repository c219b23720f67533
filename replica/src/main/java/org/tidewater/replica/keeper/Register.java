package org.tidewater.replica.keeper;

import java.io.IOException;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;

/** The stored account of a ledger's runs. Each change adds a whole new one. */
final class Register {
  private static final int VERSION = 4;
  private static final String KIND = "runs";
  private static final int RECORDS_A_FILE = 16;

  /** A ledger's runs, as in {@link KeeperFrame.Holdings}. */
  record Found(@Nullable Run named, @Nullable Run opened, boolean damaged) {}

  private record Saved(KeptRun run, long chain, long sinceBaseBytes) {
    void write(ByteWriter out) {
      run.write(out);
      out.writeLong(chain).writeLong(sinceBaseBytes);
    }

    static Saved read(ByteReader in) {
      return new Saved(KeptRun.read(in), in.readLong(), in.readLong());
    }
  }

  private final Locker locker;
  private long number;
  private int records = RECORDS_A_FILE;

  Register(Locker locker) {
    this.locker = locker;
  }

  /**
   * The latest account that the other files bear out. An earlier one is safe to go by: it calls a
   * run open that was closed since, or names one that the referee no longer does.
   */
  Found recover(Observer observer) throws IOException {
    NavigableSet<Long> numbers = locker.numbers(KIND);
    number = numbers.isEmpty() ? 0 : numbers.getLast();
    boolean damaged = false;
    for (long older : numbers.descendingSet()) {
      String file = Locker.name(KIND, older);
      int record = Integer.MAX_VALUE;
      do {
        try {
          record = Math.min(record, locker.count(file)) - 1;
          if (record >= 0) {
            return recover(locker.read(file, record), damaged);
          }
        } catch (IOException | MalformedException e) {
          observer.warn(
              locker.ledger() + ": cannot use an account in " + file + ": " + e.getMessage());
          damaged = true;
        }
      } while (record > 0 && record < Integer.MAX_VALUE);
    }
    return new Found(null, null, damaged);
  }

  private Found recover(byte[] record, boolean damaged) throws IOException {
    ByteReader in = new ByteReader(record);
    in.expectVersion(VERSION, "a keeper's account");
    Run named = recover(in.readNullable(Saved::read));
    return new Found(named, recover(in.readNullable(Saved::read)), damaged && named == null);
  }

  private @Nullable Run recover(@Nullable Saved saved) throws IOException {
    KeptRun.Base base = saved == null ? null : saved.run().base();
    if (saved == null || base == null) {
      return null;
    }
    boolean closed = saved.run().status() == KeptRun.Status.CLOSED;
    Chain chain;
    try {
      chain = Chain.recover(locker, saved.chain(), base, saved.sinceBaseBytes());
    } catch (IOException e) {
      if (!closed) {
        throw e;
      }
      chain = Chain.lost(locker, saved.chain(), base);
    }
    return closed ? Run.closed(locker, saved.run(), chain) : Run.broken(locker, saved.run(), chain);
  }

  void save(@Nullable Run named, @Nullable Run opened) throws IOException {
    if (records++ == RECORDS_A_FILE) {
      number++;
      records = 1;
    }
    ByteWriter out = new ByteWriter().writeByte(VERSION);
    out.writeNullable(named, Register::write).writeNullable(opened, Register::write);
    locker.append(file(), out.toArray());
  }

  private static void write(Run run, ByteWriter out) {
    new Saved(run.account(), run.chain().id(), run.chain().sinceBaseBytes()).write(out);
  }

  /** The one that holds the latest account. */
  String file() {
    return Locker.name(KIND, number);
  }
}
