package org.tidewater.ledger.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.wire.ByteReader;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * After a loss, 0.5.0 judged old requests again in a quarantine, and marked what it doubted. Books
 * that are in one get a new epoch, as if the loss had just been accepted. In any other, only what
 * is still in doubt ends, as settled if that is proved and otherwise as lost.
 */
final class OldQuarantine {
  private static final JsonMapper JSON = new JsonMapper();

  /** An instruction's bits for its quarantine and its two doubts. */
  private static final int DOUBTS = 0x1e;

  /** Each kind of hold in version 6. Those for lost work and for a look-alike become plain. */
  private static final List<Integer> HOLDS = List.of(0, 1, 2, 1, 1, 3, 4);

  private static final Set<Integer> DOUBTED_HOLDS = Set.of(3, 4);
  private static final int PHASE_SHADOWED = 7;
  private static final int PHASE_ENDING = 13;
  private static final int PAIRING_FOUND = 5;
  private static final int HAS_EARLIER_VERSIONS = 0x80;

  private final StoredSections sections;
  private final List<Long> doubted = new ArrayList<>();
  private final boolean wasRebuilt;

  OldQuarantine(StoredSections sections) {
    this.sections = sections;
    this.wasRebuilt = longIn("rebuild", 1) != 0;
  }

  void migrate() {
    boolean isInQuarantine = beginEpochIfInQuarantine();
    if (sections.has("instructions")) {
      sections.put(
          "instructions",
          out -> {
            Transcript old = new Transcript(5, sections.read("instructions"), out);
            old.bytes(Long.BYTES).list(() -> copyInstruction(old));
          });
    }
    long movesUntilMillis = longIn("doubtful-moves", 0);
    if (isInQuarantine || wasRebuilt || movesUntilMillis != 0 || !doubted.isEmpty()) {
      ObjectNode owed = JSON.createObjectNode().put("endsAll", isInQuarantine);
      doubted.forEach(owed.putArray("parties")::add);
      put(
          "lost-work",
          owed.put(
              "askedUntilMillis", isInQuarantine ? Long.MAX_VALUE : Math.max(1, movesUntilMillis)));
    }
    dropItsSweep();
    List.of(
            "quarantine-sweep",
            "doubtful-moves",
            "mutual-moves",
            "new-rules",
            "unanswered",
            "lost-matches")
        .forEach(sections::remove);
  }

  private boolean beginEpochIfInQuarantine() {
    ObjectNode context = json("context");
    // 0.4.0 traded as usual while the alarm of a restore stood.
    boolean isRestored =
        context.path("hasNotedALoss").asBoolean(false) && context.path("alarms").has("RESTORED");
    boolean isRebuilt =
        context.path("alarms").has("REBUILT")
            || json("recovery").path("stage").asString("").equals("REBUILDING");
    context.remove("hasNotedALoss");
    put("context", context);
    if (isRestored || isRebuilt) {
      long nowMillis = context.path("nowMillis").asLong(0);
      JsonNode spans = json("lost-postings").path("spans");
      JsonNode span = spans.path(spans.size() - 1);
      put(
          "loss",
          JSON.createObjectNode()
              .put("epoch", Math.max(1, nowMillis))
              .put("fromMillis", span.path("fromMillis").asLong(0))
              .put("untilMillis", Math.min(nowMillis, span.path("untilMillis").asLong(nowMillis)))
              .put("isRebuilt", isRebuilt));
      put("closures", json("closures").put("keepsAllPostings", true));
    }
    return isRestored || isRebuilt;
  }

  private void copyInstruction(Transcript old) {
    long number = old.number();
    old.text().text();
    Order.Settle order = (Order.Settle) OrderCodec.read(old.in());
    OrderCodec.write(order, old.out());
    old.bytes(Transcript.HASH).optional(Transcript.HASH).bytes(Long.BYTES);
    boolean isExpecting = old.flag();
    old.optional(Long.BYTES).optional(Long.BYTES).bytes(4 + 1 + 2 * Long.BYTES);

    int hold = old.in().readByte();
    old.out().writeByte(HOLDS.get(hold));
    if (hold != 0) {
      Subtree.read(old.in()).write(old.out());
    }
    old.bytes(Long.BYTES);
    int stops = old.in().readByte();
    old.out().writeByte(stops & ~DOUBTS);
    Milestones.read(old.bytes(1).in()).write(old.out());
    boolean seeksItsLegs =
        copyPhase(old.bytes(Long.BYTES)) == PHASE_ENDING && !isExpecting && wasRebuilt;
    // Its patience, and then its claim on funds.
    varints(old.bytes(2), 4);
    varints(old.bytes(4), 5);

    boolean isFound =
        order.byName() != null && copyNaming(old, order.deadline().epochMillis()) == PAIRING_FOUND;
    if (order.level() > 0 && (order.byName() != null || order.settlesFrom().isStated())) {
      copyDays(old);
    }
    if ((stops & DOUBTS) != 0 || DOUBTED_HOLDS.contains(hold) || seeksItsLegs || isFound) {
      doubted.add(number);
    }
  }

  /**
   * Version 6 lacks the phase in which 0.4.0 kept a ticket's second user, which is now just due.
   */
  private static int copyPhase(Transcript old) {
    int phase = old.in().readByte();
    old.out().writeByte(phase < PHASE_SHADOWED ? phase : phase == PHASE_SHADOWED ? 0 : phase - 1);
    return phase;
  }

  /** Returns its pairing. */
  private static int copyNaming(Transcript old, long deadlineMillis) {
    varints(old, 1).bytes(Transcript.HASH + Integer.BYTES);
    int pairing = copyByte(old);
    varints(old, 1).bytes(3);
    Match.Agreed.read(deadlineMillis, old.in()).write(deadlineMillis, old.out());
    return pairing;
  }

  private static void copyDays(Transcript old) {
    if ((copyByte(varints(old, 3)) & HAS_EARLIER_VERSIONS) != 0) {
      varints(old, 2).list(Integer.BYTES).bytes(1);
    }
    varints(old, 1).bytes(Long.BYTES);
  }

  /** It was the last of the sweeps, each of which is two numbers. */
  private void dropItsSweep() {
    if (sections.has("party-sweeps")) {
      List<Long> numbers = new ArrayList<>();
      for (ByteReader in = sections.read("party-sweeps"); in.remaining() > 0; ) {
        numbers.add(in.readVarint());
      }
      sections.put(
          "party-sweeps", out -> numbers.subList(0, numbers.size() - 2).forEach(out::writeVarint));
    }
  }

  private static int copyByte(Transcript old) {
    int value = old.in().readByte();
    old.out().writeByte(value);
    return value;
  }

  private static Transcript varints(Transcript old, int count) {
    for (int left = count; left > 0; left--) {
      old.varint();
    }
    return old;
  }

  private long longIn(String tag, int place) {
    if (!sections.has(tag)) {
      return 0;
    }
    ByteReader in = sections.read(tag);
    var _ = in.readRaw(place * Long.BYTES);
    return in.readLong();
  }

  private ObjectNode json(String tag) {
    if (!sections.has(tag)) {
      return JSON.createObjectNode();
    }
    ByteReader in = sections.read(tag);
    return (ObjectNode) JSON.readTree(in.readRaw(in.remaining()));
  }

  private void put(String tag, JsonNode content) {
    byte[] bytes = JSON.writeValueAsBytes(content);
    sections.put(tag, out -> out.writeRaw(bytes, 0, bytes.length));
  }
}
