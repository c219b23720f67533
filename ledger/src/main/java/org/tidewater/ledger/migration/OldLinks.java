package org.tidewater.ledger.migration;

import static java.util.Objects.requireNonNull;
import static org.tidewater.ledger.migration.Transcript.HASH;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.MalformedException;

/** Links with their outboxes, and the lag that was measured on them. */
final class OldLinks {
  /** The size in version 3 of each type of message, by its first byte. */
  private static final int[] MESSAGE_BYTES = {
    0, 59, 33, 33, 41, 67, 42, 42, 41, 51, 43, 34, 34, 42, 9, 6, 5, 13, 67, 75, 49, 5
  };

  private static final int READY = 4;
  private static final int LOCK = 5;
  private static final int LOCKED = 6;
  private static final int CLAIM = 7;
  private static final int DECIDED = 8;
  private static final int SETTLED = 9;
  private static final int PONG = 17;
  private static final int BID = 19;

  private OldLinks() {}

  static void linksAndLag(UntaggedBooks books) {
    Map<String, Long> sent = new TreeMap<>();
    books.section("links", old -> old.list(() -> link(old, sent)));
    books.section(
        "lag",
        old -> {
          old.bytesSince(2, 2 * Long.BYTES);
          for (LedgerName above : above(books.config)) {
            if (old.version() == 1) {
              unmeasuredHop(old, requireNonNull(sent.get(above.value())), books.config);
            } else {
              hop(old);
            }
          }
          old.bytesSince(3, 3 * Long.BYTES);
        });
  }

  private static void link(Transcript old, Map<String, Long> sent) {
    String neighbour = old.in().readString();
    old.out().writeString(neighbour);
    long acknowledged = old.number();
    int waiting = old.bytes(Long.BYTES + 1).count();
    for (int left = waiting; left > 0; left--) {
      message(old);
    }
    sent.put(neighbour, acknowledged + waiting);
  }

  static void message(Transcript old) {
    int type = old.in().peekByte(0);
    if (type < 1 || type >= MESSAGE_BYTES.length) {
      throw new MalformedException("no such message: " + type);
    }
    int bytes = MESSAGE_BYTES[type];
    if (old.version() == 1 && type == READY) {
      old.bytes(bytes).skip(1); // Whether the root was crowded.
    } else if (old.version() == 1 && (type == CLAIM || type == DECIDED || type == SETTLED)) {
      int beforeHash = type == DECIDED ? 1 : 2;
      old.bytes(beforeHash).skip(HASH).bytes(bytes - beforeHash);
    } else if (old.version() < 3 && type == PONG) {
      pong(old, old.skip(1).in().readInt());
    } else if (type == LOCK || type == LOCKED || type == BID) {
      old.bytes(bytes).zeros(Long.BYTES); // No proof.
    } else {
      old.bytes(bytes);
    }
  }

  /** Before version 3 it had one lag for all routes. */
  private static void pong(Transcript old, int millis) {
    old.out().writeByte(PONG).writeInt(millis).writeInt(millis).writeInt(millis);
  }

  private static void hop(Transcript old) {
    old.bytes(3 * Long.BYTES);
    if (old.version() == 2) {
      pong(old, Math.clamp(old.in().readLong(), 0, Integer.MAX_VALUE));
    } else {
      message(old);
    }
    old.bytes(2 * Long.BYTES).bytesSince(3, Long.BYTES);
  }

  /** A PING for all the past would move the links of a drained ledger, and so spoil its backup. */
  private static void unmeasuredHop(Transcript old, long sent, LedgerConfig config) {
    old.out().writeLong(sent).writeLong(-1).writeLong(0);
    pong(old, 0);
    old.out().writeLong(0).writeLong(config.ladder().hopMillis()).writeLong(0);
  }

  private static List<LedgerName> above(LedgerConfig config) {
    Stream<LedgerName> above =
        config.role() == Role.DEPOSITORY
            ? Stream.of(config.otherRoot())
            : Stream.of(Tree.SECURITIES, Tree.CASH)
                .map(config::branch)
                .filter(Objects::nonNull)
                .map(Branch::parent);
    return above.filter(Objects::nonNull).distinct().toList();
  }
}
