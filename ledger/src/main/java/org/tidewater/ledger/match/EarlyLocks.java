package org.tidewater.ledger.match;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Sellers' locks that have reached the securities root ahead of their buyers' EXPECTs, one at most
 * for a hash. To the protocol each is only a message that is still on its way. They end in order.
 */
final class EarlyLocks {
  record Held(Attempt attempt, Tag tag, Proof proof, long untilMillis) {}

  private final SequencedMap<HashLock, Held> held = new LinkedHashMap<>();

  /** False if its hash has one already. */
  boolean tryHold(Attempt attempt, Tag tag, Proof proof, long untilMillis) {
    return held.putIfAbsent(attempt.hash(), new Held(attempt, tag, proof, untilMillis)) == null;
  }

  @Nullable Held take(HashLock hash) {
    return held.isEmpty() ? null : held.remove(hash);
  }

  @Nullable Attempt pollDue(long nowMillis) {
    return nextMillis() <= nowMillis ? held.pollFirstEntry().getValue().attempt() : null;
  }

  int size() {
    return held.size();
  }

  long nextMillis() {
    return held.isEmpty() ? Agenda.NEVER : held.firstEntry().getValue().untilMillis();
  }

  void write(ByteWriter out) {
    out.writeList(
        held.values(),
        (one, to) -> {
          one.attempt().write(to.writeLong(one.untilMillis()));
          one.proof().write(to);
        });
  }

  /** Version 4 had none, so they are stored apart. */
  Section tags() {
    return Section.flat(
        "early-tags",
        out -> held.values().forEach(one -> one.tag().write(out)),
        in ->
            held.replaceAll(
                (_, one) -> new Held(one.attempt(), Tag.read(in), one.proof(), one.untilMillis())));
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long untilMillis = in.readLong();
      tryHold(Attempt.read(in), Tag.NONE, Proof.read(in), untilMillis);
    }
  }
}
