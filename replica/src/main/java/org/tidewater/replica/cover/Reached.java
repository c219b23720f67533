package org.tidewater.replica.cover;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Word;

/**
 * What a {@link Bookmark} says.
 *
 * @param millis the log's time
 * @param history tells apart two logs that have used the same position
 * @param joined how many children had been admitted
 */
record Reached(int era, Position position, long millis, long history, int joined) {
  private static final byte[] CONTEXT = {2};

  static Reached by(GroupMember member) {
    LedgerReader ledger = member.ledger();
    return new Reached(
        ledger.recovery().protection().era(),
        member.applied(),
        ledger.nowMillis(),
        ledger.recovery().protection().historyIn(member.applied().term()).orElseThrow(),
        ledger.joined().size());
  }

  /** All have one size, and no two are alike. */
  Bookmark seal(Sealer sealer) {
    ByteWriter out = new ByteWriter().writeInt(era);
    position.write(out);
    // Parents hold bookmarks that 0.5.0 sealed, which have a fingerprint in place of the zero.
    out.writeLong(millis).writeLong(history).writeLong(0).writeInt(joined);
    return Bookmark.of(sealer.seal(CONTEXT, out.toArray()));
  }

  /** Null unless this ledger sealed it. */
  static @Nullable Reached open(Bookmark bookmark, Sealer sealer) {
    return sealer
        .open(CONTEXT, bookmark.sealed())
        .map(ByteReader::new)
        .map(Reached::read)
        .orElse(null);
  }

  private static Reached read(ByteReader in) {
    int era = in.readInt();
    Position position = Position.read(in);
    long millis = in.readLong();
    long history = in.readLong();
    var _ = in.readLong();
    return new Reached(era, position, millis, history, in.readInt());
  }

  /**
   * Whether those books were restored or rebuilt after this, and began no era for that. Release
   * 0.4.0 knows of none. Their log's time never goes back, so nothing that followed is older.
   */
  boolean wasGivenUpBy(LedgerReader ledger) {
    return era == ledger.recovery().protection().era()
        && millis < ledger.credentials().restoredMillis();
  }

  /** Whether those books lack this, and no operator has given it up. */
  boolean isLostTo(GroupMember member) {
    Protection protection = member.ledger().recovery().protection();
    int own = protection.era();
    boolean reached =
        protection.historyIn(position.term()).orElse(history) == history
            && member.mayHaveApplied(position);
    return StartRule.weigh(new Word.Bookmark(era - own, reached)) == Word.Weight.DISPROVES;
  }
}
