package org.tidewater.server.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.Sha256;

/** Tells which of a statement's movements are the first and the last of their holdings. */
final class MovementCounts {
  record Place(boolean isFirst, boolean isLast) {}

  private final MessageDigest digest = Sha256.newDigest();

  /** By a digest, since millions of names would not fit. Negative once one has been taken. */
  private final LongObjectMap<Integer> left = new LongObjectHashMap<>();

  static MovementCounts ofSecurities(StatementReader reader) {
    MovementCounts counts = new MovementCounts();
    for (var one = reader.nextMovement(); one != null; one = reader.nextMovement()) {
      if (one.asset().tree() == Tree.SECURITIES) {
        counts.left.merge(counts.key(one.account().value(), one.asset().code()), 1, Integer::sum);
      }
    }
    return counts;
  }

  Place take(String account, String asset) {
    long key = key(account, asset);
    Integer count = left.remove(key);
    if (count == null) {
      return new Place(false, false);
    } else if (Math.abs(count) > 1) {
      left.put(key, Integer.valueOf(1 - Math.abs(count)));
    }
    return new Place(count > 0, Math.abs(count) == 1);
  }

  private long key(String account, String asset) {
    return ByteBuffer.wrap(digest.digest((asset + account).getBytes(UTF_8))).getLong();
  }
}
