package org.tidewater.ledger.command;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** What a leader logs about its ledger's keeper or a loss, or as the referee of a child. */
public sealed interface Protecting extends Command.Recovering {
  /**
   * A change of protection. Nothing more leaves the ledger until its referee has granted it.
   *
   * @param covers whether the ledger then waits for the keeper's run of that tag
   */
  record Turn(CoverTag tag, boolean covers) implements Protecting {}

  /**
   * The leader of this term has answered for every loss that its group found before it.
   *
   * @param reloaded whether disks were lost, so that only the referee's tag can prove these books
   * @param history a random number that names all that follows, until the next start
   */
  record Started(int term, boolean reloaded, long history) implements Protecting {}

  /** A fresh tag that changes nothing else. Only an uncovered ledger's clients wait for it. */
  record Renewal(CoverTag tag) implements Protecting {}

  /** The referee holds this tag, or for the cash root, the depository does. */
  record Granted(CoverTag tag) implements Protecting {}

  /** An operator's word stands in for the referee's, until that answers. */
  record Waived() implements Protecting {}

  /** As referee: replaces a child's tag, if it is {@code previous}. */
  record Swap(LedgerName child, CoverTag previous, CoverTag next) implements Protecting {}

  /** These books may lack work that was acknowledged, so they serve nobody. */
  record Halted(Cause cause) implements Protecting {}

  /** An operator has accepted a loss, and the lost span may have forbidden anything. */
  record Closed() implements Protecting {}

  /** An operator says how many funds an institution had when its books were lost. */
  record FundsCounted(int funds) implements Protecting {}

  /** Whether a covered ledger confirms work that no parent's bookmark reaches. */
  record Unbookmarked(boolean isSo) implements Protecting {}

  /** The group has started from such books, and no whole run shows that they are the last. */
  record UnprovedStart() implements Protecting {}

  /** As a parent: the last bookmarks of children that have fallen silent. */
  record Bookmarks(Map<LedgerName, Bookmark> byChild) implements Protecting {}

  /** Bookmarks of any earlier era are from a history that an operator has given up. */
  record NewEra(int era) implements Protecting {}

  /**
   * The referee is away, so neighbours may hear what the run of this turn holds.
   *
   * @param servesClients so may clients, of whatever a parent's bookmark reaches
   */
  record Provisional(CoverTag tag, boolean servesClients) implements Protecting {}

  /** Why books are halted. */
  enum Cause {
    /** The referee or the keeper knows of a later turn. */
    OUTDATED,
    /** They came from a run that may have lost its end. */
    BROKEN_RUN,
    /** They came from the keeper, and no referee can say that no turn followed. */
    NO_REFEREE,
    /** They lack work that a process or a child remembers, and that was given up already. */
    GIVEN_UP,
    /** A majority's disks were lost while they relied on the keeper, which has no whole run. */
    MAJORITY_LOST
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Turn(CoverTag tag, boolean covers) -> tag.write(out.writeByte(1).writeBoolean(covers));
      case Granted(CoverTag tag) -> tag.write(out.writeByte(2));
      case Waived() -> out.writeByte(3);
      case Swap(LedgerName child, CoverTag previous, CoverTag next) -> {
        child.write(out.writeByte(4));
        previous.write(out);
        next.write(out);
      }
      case Halted(Cause cause) -> out.writeByte(5).writeEnum(cause);
      case Renewal(CoverTag tag) -> tag.write(out.writeByte(6));
      case Started(int term, boolean reloaded, long history) ->
          out.writeByte(8).writeInt(term).writeBoolean(reloaded).writeLong(history);
      case Closed() -> out.writeByte(7);
      case FundsCounted(int funds) -> out.writeByte(13).writeInt(funds);
      case Unbookmarked(boolean isSo) -> out.writeByte(14).writeBoolean(isSo);
      case UnprovedStart() -> out.writeByte(15);
      case Bookmarks(Map<LedgerName, Bookmark> byChild) ->
          out.writeByte(9)
              .writeList(
                  byChild.entrySet(),
                  (one, _) -> {
                    one.getKey().write(out);
                    one.getValue().write(out);
                  });
      case NewEra(int era) -> out.writeByte(10).writeInt(era);
      case Provisional(CoverTag tag, boolean servesClients) ->
          tag.write(out.writeByte(servesClients ? 12 : 11));
    }
  }

  static Protecting read(ByteReader in) {
    return switch (in.readByte()) {
      case 1 -> {
        boolean covers = in.readBoolean();
        yield new Turn(CoverTag.read(in), covers);
      }
      case 2 -> new Granted(CoverTag.read(in));
      case 3 -> new Waived();
      case 4 -> new Swap(LedgerName.read(in), CoverTag.read(in), CoverTag.read(in));
      case 5 -> new Halted(in.readEnum(Cause.values()));
      case 6 -> new Renewal(CoverTag.read(in));
      case 7 -> new Closed();
      case 8 -> new Started(in.readInt(), in.readBoolean(), in.readLong());
      case 9 -> {
        Map<LedgerName, Bookmark> byChild = new TreeMap<>();
        for (int left = in.readCount(); left > 0; left--) {
          byChild.put(LedgerName.read(in), Bookmark.read(in));
        }
        yield new Bookmarks(byChild);
      }
      case 10 -> new NewEra(in.readInt());
      case 11 -> new Provisional(CoverTag.read(in), false);
      case 12 -> new Provisional(CoverTag.read(in), true);
      case 13 -> new FundsCounted(in.readInt());
      case 14 -> new Unbookmarked(in.readBoolean());
      case 15 -> new UnprovedStart();
      default -> throw new MalformedException("no such change of protection");
    };
  }
}
