package org.tidewater.replica.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.Preparation;
import org.tidewater.ledger.StateMachine;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Builds and applies an entry's body: its rules, one time, and every command that was waiting. */
public final class EntryBody {
  /** A leader stops adding to a body of this size. */
  public static final int FULL_BYTES = 512 << 10;

  private static final int VERSION = 2;
  private static final int COMMAND = 1;
  private static final int SUBMISSION = 2;
  private static final int TURN_BYTES = 64;

  /** Hears the results of each client's batch in an entry. */
  public interface Results {
    void applied(long submission, List<Result> results);
  }

  /** A client's batch, and where it lies among an entry's commands. */
  private record Submission(long id, int from, int to) {}

  /** An entry's commands, which are applied once. */
  public static final class Decoded {
    private final long timeMillis;
    private final List<Command> commands = new ArrayList<>();
    private final List<Submission> submissions = new ArrayList<>();

    private Decoded(long timeMillis) {
      this.timeMillis = timeMillis;
    }

    /** Any one thread may call it. */
    public Decoded preparedBy(Preparation preparation) {
      preparation.prepare(commands);
      return this;
    }

    public void applyTo(StateMachine ledger, Results listener) {
      List<Result> results = ledger.applyAll(timeMillis, commands);
      for (Submission one : submissions) {
        listener.applied(one.id(), results.subList(one.from(), one.to()));
      }
    }
  }

  private final ByteWriter out = new ByteWriter();

  /** The first entry of a term. It has no time, because no majority has agreed on one yet. */
  public static byte[] blank() {
    return new byte[0];
  }

  public void begin(Rules rules, long timeMillis) {
    out.clear();
    out.writeByte(VERSION).writeLong(rules.stamp()).writeLong(timeMillis);
  }

  public void add(Command command) {
    CommandCodec.write(command, out.writeByte(COMMAND));
  }

  public void add(long submission, Requests requests) {
    requests.write(out.writeByte(SUBMISSION).writeLong(submission));
  }

  public boolean isFull() {
    return out.size() >= FULL_BYTES;
  }

  public byte[] finish() {
    return out.toArray();
  }

  public static void apply(byte[] body, StateMachine ledger, Results listener) {
    if (body.length > 0) {
      decode(body, ledger.config().rules()).applyTo(ledger, listener);
    }
  }

  /** Of a body that is not blank. Any thread may call it. */
  public static Decoded decode(byte[] body, Rules own) {
    ByteReader in = open(body, own);
    Decoded decoded = new Decoded(in.readLong());
    while (in.remaining() > 0) {
      switch (in.readByte()) {
        case COMMAND -> decoded.commands.add(CommandCodec.read(in));
        case SUBMISSION -> decoded.submissions.add(readSubmission(in, decoded.commands));
        default -> throw new MalformedException("unknown item in a log entry");
      }
    }
    return decoded;
  }

  /** Throws {@link MalformedException} unless this ledger's rules wrote every entry. */
  public static void checkRules(EntryRun run, LedgerReader ledger) {
    for (Entry entry : run.entries()) {
      if (entry.body().length > 0) {
        var _ = open(entry.body(), ledger.config().rules());
      }
    }
  }

  /** The entries before the first that other rules wrote. */
  public static EntryRun beforeOtherRules(EntryRun run, Rules own) {
    return new EntryRun(
        run.previous(), run.entries().stream().takeWhile(entry -> !isForeign(entry, own)).toList());
  }

  /** The entries after the last that other rules wrote. */
  public static EntryRun afterOtherRules(EntryRun run, Rules own) {
    List<Entry> entries = run.entries();
    for (int i = entries.size() - 1; i >= 0; i--) {
      if (isForeign(entries.get(i), own)) {
        return new EntryRun(entries.get(i).position(), entries.subList(i + 1, entries.size()));
      }
    }
    return run;
  }

  /** Every release begins an entry with its version and its rules. */
  private static boolean isForeign(Entry entry, Rules own) {
    byte[] body = entry.body();
    return body.length > 0 && new ByteReader(body, 1, body.length - 1).readLong() != own.stamp();
  }

  /** The change of protection that this entry is, or null. Each has a small entry to itself. */
  public static @Nullable Protecting protectingIn(byte[] body, LedgerReader ledger) {
    if (body.length == 0 || body.length > TURN_BYTES) {
      return null;
    }
    ByteReader in = open(body, ledger.config().rules());
    in.readLong();
    return in.remaining() > 0
            && in.readByte() == COMMAND
            && CommandCodec.read(in) instanceof Protecting change
        ? change
        : null;
  }

  private static ByteReader open(byte[] body, Rules own) {
    ByteReader in = new ByteReader(body);
    in.expectVersion(VERSION, "a log entry");
    long stamp = in.readLong();
    if (stamp != own.stamp()) {
      throw new MalformedException(
          "a log entry was written under the rules %s, and this release has %s; see docs/operate/upgrade.md"
              .formatted(new Rules(stamp), own));
    }
    return in;
  }

  private static Submission readSubmission(ByteReader in, List<Command> commands) {
    long id = in.readLong();
    int count = in.readCount();
    in.readInt(); // Their length in bytes, which decoding each in turn makes needless.
    for (int i = 0; i < count; i++) {
      commands.add(CommandCodec.read(in));
    }
    return new Submission(id, commands.size() - count, commands.size());
  }
}
