package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Accounts;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One corporate action, and how far this ledger has got with it. */
final class Distribution {
  static final long UNTOLD = -1;
  private static final int OWN_BYTES = 1_024;
  private static final int CHILD_BYTES = 96;

  /** What these books cannot know of the positions. A later constant says more. */
  enum Doubt {
    NONE,
    /** Moves may lie on the wrong side of the record time, or be lost. */
    MOVES,
    /** So may settlements, and with them the position of any child. */
    SETTLEMENTS
  }

  /** The walk over this ledger's own accounts. */
  enum Pass {
    TO_COME,
    UNDER_WAY,
    DONE
  }

  /** Its id, as postings name it. */
  final Reference reference;

  Message.Notice notice;

  /** Null once it is withdrawn, or has long been paid. */
  @Nullable Positions positions;

  /** This ledger's position, as its parent has given it with the proceeds. */
  long toldPosition = UNTOLD;

  /** How often the link to the parent had been restarted when it last gave that. */
  long toldAtRestarts;

  /** At a fund, that of the transfer which brings its cash, until that has come. */
  @Nullable Secret secret;

  /** At the depository: whether its operator has said to pay. */
  boolean isApproved;

  /** Since when {@code income} has held what is left to pay, or 0. */
  long fundedMillis;

  /** Whether a rebuild may have lost proceeds that a neighbour has booked. */
  boolean isRedone;

  Doubt doubt = Doubt.NONE;
  boolean isConfirmed;
  Revision revision = Revision.FIRST;
  Pass pass = Pass.TO_COME;

  /** How much has gone to children, accounts and fractions. */
  long paid;

  /** The position by which each child has been told its proceeds. */
  final NavigableMap<LedgerName, Long> children = new TreeMap<>();

  /** The funds among those whose cash has yet to go. */
  final NavigableSet<LedgerName> fundsOwed = new TreeSet<>();

  /** When it was paid in full or withdrawn, or 0. */
  long endedMillis;

  /** The market claims of 0.6.0, until the first timers move them to the history. */
  List<MarketClaim> inherited = List.of();

  Distribution(Message.Notice notice) {
    this.notice = notice;
    this.reference = new Reference(notice.terms().id().toString());
  }

  ActionTerms terms() {
    return notice.terms();
  }

  ActionId id() {
    return terms().id();
  }

  ActionStage stage() {
    return notice.stage();
  }

  Asset voucher() {
    return notice.voucher();
  }

  boolean isFunded() {
    return fundedMillis != 0;
  }

  boolean hasEnded() {
    return endedMillis != 0;
  }

  Positions positions() {
    return requireNonNull(positions, "its positions are no longer kept");
  }

  boolean hasPaid(LedgerName child) {
    return children.containsKey(child) && !fundsOwed.contains(child);
  }

  boolean owesFund(LedgerName fund, long units) {
    return fundsOwed.contains(fund) && terms().proceedsOf(children.getOrDefault(fund, 0L)) == units;
  }

  /** Whether even a child's position may be wrong. */
  boolean doubtsSettlements() {
    return doubt == Doubt.SETTLEMENTS && !isConfirmed;
  }

  /** A confirmation from before it no longer counts. */
  void doubt(Doubt more) {
    if (more != Doubt.NONE && pass == Pass.TO_COME) {
      doubt = more.compareTo(doubt) > 0 ? more : doubt;
      isConfirmed = false;
      revision = revision.next();
    }
  }

  /** Not with its positions, which are counted as they grow. */
  long ownBytes() {
    return OWN_BYTES + (long) CHILD_BYTES * children.size();
  }

  long growingBytes() {
    return positions == null ? 0 : positions.heapBytes();
  }

  Frozen freeze(Accounts names) {
    // It does not change once the action has ended.
    Map<LedgerName, Long> told =
        hasEnded() && stage() == ActionStage.DUE ? children : new TreeMap<>(children);
    List<MarketClaim> claimed = inherited;
    return Frozen.inOrder(
        Frozen.copyOf(this::writeProgress),
        out ->
            out.writeList(
                told.entrySet(), (one, _) -> one.getKey().write(out.writeLong(one.getValue()))),
        out -> InheritedClaims.write(claimed, out),
        positions == null ? _ -> {} : positions.freeze(names));
  }

  private void writeProgress(ByteWriter out) {
    MessageCodec.write(notice, out);
    out.writeLong(toldPosition)
        .writeLong(toldAtRestarts)
        .writeNullable(secret, Secret::write)
        .writeBoolean(isApproved)
        .writeLong(fundedMillis)
        .writeBoolean(isRedone)
        .writeEnum(doubt)
        .writeBoolean(isConfirmed)
        .writeLong(revision.number())
        .writeEnum(pass)
        .writeLong(paid)
        .writeList(fundsOwed, LedgerName::write)
        .writeLong(endedMillis)
        .writeBoolean(positions != null);
  }

  static Distribution read(ByteReader in, Book book, Salt salt) {
    Distribution one = new Distribution((Message.Notice) MessageCodec.read(in));
    one.toldPosition = in.readLong();
    one.toldAtRestarts = in.readLong();
    one.secret = in.readNullable(Secret::read);
    one.isApproved = in.readBoolean();
    one.fundedMillis = in.readLong();
    one.isRedone = in.readBoolean();
    one.doubt = in.readEnum(Doubt.values());
    one.isConfirmed = in.readBoolean();
    one.revision = Revision.read(in);
    one.pass = in.readEnum(Pass.values());
    one.paid = in.readLong();
    one.fundsOwed.addAll(in.readList(LedgerName::read));
    one.endedMillis = in.readLong();
    boolean hasPositions = in.readBoolean();
    for (int left = in.readCount(); left > 0; left--) {
      long position = in.readLong();
      one.children.put(LedgerName.read(in), position);
    }
    one.inherited = InheritedClaims.read(one.id(), in);
    if (hasPositions) {
      one.positions = new Positions(book, one.terms().security(), salt);
      one.positions.restore(in);
    }
    return one;
  }
}
