package org.tidewater.ledger.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Version 5 stored each trunk as a counterparty, and had circuits that were not yet in use. Those
 * go, and the ledger reviews every counterparty again. So it opens each anew, and calls on it.
 */
final class OldCircuits {
  private static final String TAG = "circuits";
  private static final int KEY_BYTES = 32;

  private OldCircuits() {}

  /** {@code isLive} is asked of counterparties' numbers. */
  static void migrate(StoredSections sections, IntPredicate isLive) {
    if (!sections.has(TAG)) {
      return;
    }
    ByteReader in = sections.read(TAG);
    sections.put(
        TAG,
        out -> {
          Transcript copy = new Transcript(0, in, out);
          // The count of those reviewed; whether it was rebuilt; and its institution's key.
          copy.skip(Integer.BYTES).zeros(Integer.BYTES).bytes(1).skip(1).bytes(1);
          var _ = in.readVarint();
          copy.optional(KEY_BYTES + 1).list(() -> copyRoute(copy));
          copyTrunks(copy.bytes(Long.BYTES).list(Long.BYTES));
          copyCircuits(in, out, isLive);
          in.expectEnd();
        });
  }

  private static void copyRoute(Transcript copy) {
    copy.bytes(Long.BYTES + KEY_BYTES)
        .out()
        .writeNullable(copy.in().readNullable(LedgerName::read), LedgerName::write);
    copy.bytes(Integer.BYTES);
  }

  private static void copyTrunks(Transcript copy) {
    ByteReader in = copy.in();
    List<OldContact> trunks = OldContact.readAll(in);
    Map<Integer, List<byte[]>> waiting = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      waiting.put(in.readInt(), in.readList(ByteReader::readBytes));
    }
    ByteWriter out = copy.out().writeInt(trunks.size());
    for (int number = 1; number <= trunks.size(); number++) {
      OldContact trunk = trunks.get(number - 1);
      OldContact.Key key = trunk.keys().getFirst();
      trunk.cards().getFirst().key().write(out);
      key.pair().write(out);
      out.writeList(waiting.getOrDefault(number, List.of()), (body, _) -> out.writeBytes(body));
      out.writeBoolean(key.isDoorOpen())
          .writeNullable(trunk.channel(), (channel, _) -> copyChannel(channel, out));
    }
  }

  /** It has yet to hear that wide notes reach the other side. */
  private static void copyChannel(OldContact.Channel channel, ByteWriter out) {
    append(channel.stored(), out);
    out.writeBoolean(false).writeInt(0).writeLong(0).writeInt(0).writeLong(0);
  }

  private static void copyCircuits(ByteReader in, ByteWriter out, IntPredicate isLive) {
    List<ByteWriter> kept = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      int number = in.readInt();
      var _ = CardKey.read(in);
      boolean isInUse = in.readBoolean();
      Transcript copy = new Transcript(0, in, new ByteWriter().writeInt(number));
      copy.bytes(3 + 2 * Long.BYTES + 2 * Integer.BYTES).text();
      // Its level was that of the counterparty's institution, which may be above its own.
      copy.bytes(4 * Integer.BYTES + Long.BYTES)
          .out()
          .writeInt(Math.min(in.readInt(), Dialect.PRIVATE_LEVEL));
      copy.bytes(Long.BYTES).zeros(1 + Long.BYTES).skip(Long.BYTES).list(copy::text);
      if (isInUse && isLive.test(number)) {
        kept.add(copy.out());
      }
    }
    out.writeList(kept, OldCircuits::append);
  }

  private static void append(ByteWriter part, ByteWriter out) {
    out.writeRaw(part.toArray(), 0, part.size());
  }
}
