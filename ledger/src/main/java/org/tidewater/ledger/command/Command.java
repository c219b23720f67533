package org.tidewater.ledger.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One input to a ledger. With the logged time, commands are all that its state depends on. */
public sealed interface Command {
  /** A command from a client, as opposed to one from the ledger's own leader. */
  sealed interface Request extends Command
      permits Restrict,
          Control,
          Clearing,
          CorporateAction,
          Access,
          Approving,
          Carding,
          Command.Open,
          Command.Instruct,
          Command.Claim,
          Command.InEpoch,
          Command.InOrder,
          Command.Invalid,
          Command.TurnedAway,
          Command.UseUp,
          Command.Stamp,
          Command.Provided,
          Command.Watch,
          Command.Admit,
          Command.CloseChild,
          Command.RaiseLimit,
          Command.RequireTotals,
          Command.SetPause,
          Command.SetPartials,
          Command.Shipped,
          Command.Amended,
          Command.Publish,
          Command.MemoryShare,
          Command.ClearAlarms {}

  /** Opens a leaf account. Opening it again changes nothing. */
  record Open(AccountPath account) implements Request {}

  /**
   * Starts an instruction.
   *
   * @param secret freshly drawn; needed only if the order {@link Order.Settle#holdsSecret}
   * @param entropy freshly drawn for a trade or a transfer, and unlike the secret never revealed
   * @param tag freshly drawn for an order that {@link Order.Settle#mayBid}, which otherwise waits
   *     for READY
   * @param afterRefusal its client's latest refusal when it was sent, or 0. It may take a reference
   *     that only those up to this one have used
   */
  record Instruct(
      ClientId client,
      Reference reference,
      Order order,
      @Nullable Secret secret,
      long entropy,
      Tag tag,
      long afterRefusal,
      LoggedOrder logged)
      implements Request {
    public Instruct(
        ClientId client,
        Reference reference,
        Order order,
        @Nullable Secret secret,
        long entropy,
        Tag tag,
        long afterRefusal) {
      this(client, reference, order, secret, entropy, tag, afterRefusal, LoggedOrder.NONE);
    }

    /** One that does not follow a refusal. */
    public Instruct(
        ClientId client,
        Reference reference,
        Order order,
        @Nullable Secret secret,
        long entropy,
        Tag tag) {
      this(client, reference, order, secret, entropy, tag, 0);
    }

    /** One that makes no bid. */
    public Instruct(
        ClientId client, Reference reference, Order order, @Nullable Secret secret, long entropy) {
      this(client, reference, order, secret, entropy, Tag.NONE);
    }

    /** One that brings no entropy, as a move need not. */
    public Instruct(ClientId client, Reference reference, Order order, @Nullable Secret secret) {
      this(client, reference, order, secret, 0);
    }

    @SuppressWarnings("ReferenceEquality")
    public Instruct with(Order other) {
      return other == order
          ? this
          : new Instruct(client, reference, other, secret, entropy, tag, afterRefusal);
    }

    public Instruct withSecret(Secret other) {
      return new Instruct(client, reference, order, other, entropy, tag, afterRefusal, logged);
    }
  }

  /**
   * Takes the legs that an instruction from before a loss is proved to have settled, and does
   * nothing else.
   *
   * @param request as it was sent then
   * @param isCertain the sender's word that no other instruction can have settled under its ticket
   *     or its common id
   * @param ifPooled the secret that a reallocated block has if it came as a pool, or null
   */
  record Claim(Instruct request, boolean isCertain, @Nullable Secret ifPooled) implements Request {
    public Claim(Instruct request, boolean isCertain) {
      this(request, isCertain, null);
    }

    public Claim(Instruct request) {
      this(request, false);
    }
  }

  /**
   * A write from a sender who knows the books of this epoch. One that is not wrapped in this is of
   * epoch 0.
   */
  record InEpoch(long epoch, Request request) implements Request {
    public InEpoch {
      if (request instanceof InEpoch) {
        throw new IllegalArgumentException("a request has one epoch");
      }
    }

    public static Request of(long epoch, Request request) {
      return epoch == 0 ? request : new InEpoch(epoch, request);
    }
  }

  /**
   * So many moves, issues or redemptions follow it in its entry. None is judged until all before it
   * have their answers.
   *
   * @param after the client's reference that is before them all, if any is
   */
  record InOrder(int items, ClientId client, @Nullable Reference after) implements Request {}

  /** Stands in a list for an item that the server found invalid, so that it has its answer too. */
  record Invalid(ClientId client, Reference reference) implements Request {}

  /**
   * A replica has refused a request that never reaches the log, such as a malformed file. It says
   * so to the client only once this is logged.
   *
   * @param digest of what all copies of the request have in common
   * @param grounds a checksum of all that it was judged by and that can change: the instruments,
   *     the calendar, the rule of totals and the cards
   */
  record TurnedAway(ClientId client, String digest, int grounds) implements Request {}

  /**
   * Has every later copy of a request turned away. It shares the request's log entry, and nothing
   * that lets the request act can refuse it.
   */
  record UseUp(ClientId client, String digest) implements Request {}

  /** Keeps when its sender made the newest request of some kind, by that sender's own clock. */
  record Stamp(ClientId client, String digest, long madeMillis) implements Request {}

  /**
   * A replica has judged the next {@code requests} of this entry by a read of the books. They and
   * this are refused, with {@link Refusal#GROUNDS_CHANGED}, unless that read would give the same
   * now.
   *
   * @param seen the checksum that it gave
   */
  record Provided(Premises premises, int seen, int requests) implements Request {}

  /**
   * A client starts or stops the feed of its changes of status.
   *
   * @param revision of that feed, as the sender last saw it
   * @param afterRefusal for a start. A stop is numbered as a refusal of every start before it
   */
  record Watch(ClientId client, boolean isOn, Revision revision, long afterRefusal)
      implements Request {}

  /** Ends an instruction now if it holds no lock, and otherwise if its attempt fails. */
  record Cancel(ClientId client, Reference reference) implements Control {}

  /** An operator takes on a new child. */
  record Admit(Newcomer child) implements Request {}

  /**
   * An operator stops new work, or lets it in again.
   *
   * @param child whom to suspend, or null to drain the whole ledger
   * @param revision of that suspension or of the drain, as the sender last saw it
   * @param confirmsCards its word that no card is trusted whose revocation a loss has undone
   */
  record Restrict(
      @Nullable LedgerName child, boolean closed, Revision revision, boolean confirmsCards)
      implements Request {
    public Restrict(@Nullable LedgerName child, boolean closed, Revision revision) {
      this(child, closed, revision, false);
    }
  }

  /**
   * An operator suspends a child that has left, unless it still holds or is owed anything.
   *
   * @param revision of that child's suspension, as the sender last saw it
   */
  record CloseChild(LedgerName child, Revision revision) implements Request {}

  /** An operator makes more room. Raising a limit to what it is changes nothing. */
  record RaiseLimit(Limit limit, int value) implements Request {}

  /**
   * An operator chooses the pause of a sub-tree's accounts.
   *
   * @param policy or null to follow the sub-tree above it again
   * @param revision of all the ledger's policies, as the sender last saw it
   */
  record SetPause(Subtree subtree, @Nullable PausePolicy policy, Revision revision)
      implements Request {}

  /**
   * Lets the trades of a sub-tree settle in parts, or stops that.
   *
   * @param isOn or null to follow the sub-tree above it again
   * @param revision of all such settings, as the sender last saw it
   */
  record SetPartials(Subtree subtree, @Nullable Boolean isOn, Revision revision)
      implements Request {}

  /**
   * A replica tells a ledger that has no limit of its own what its process can spare. That is its
   * limit for a few seconds. It is logged so that every replica refuses the same.
   *
   * @param takenBytes how much of the room counts as taken by the process's other ledgers
   */
  record MemoryShare(long roomBytes, long takenBytes) implements Request {
    public long percentFull(long usedBytes) {
      return roomBytes <= 0 ? 100 : 100 * (usedBytes + takenBytes) / roomBytes;
    }
  }

  /**
   * A leader has put these pages of postings in the object store, and has read them back.
   *
   * @param tag in the objects' names, since restored books use the numbers of pages again
   */
  record Shipped(long tag, long firstPage, long endPage) implements Request {}

  /**
   * A leader has found these instructions' amendments in the record of actions, from a time when
   * the books kept nothing of a replaced version. No new instruction may take their references.
   *
   * @param isLast whether it has found no others
   */
  record Amended(List<Of> instructions, boolean isLast) implements Request {
    public record Of(ClientId client, Reference reference) {
      void write(ByteWriter out) {
        client.write(out);
        reference.write(out);
      }

      static Of read(ByteReader in) {
        return new Of(ClientId.read(in), Reference.read(in));
      }
    }
  }

  /**
   * The depository's operator publishes something for the whole network.
   *
   * @param edition of the calendar or the tolerances that it replaces, as the sender last saw it
   */
  record Publish(Bulletin bulletin, Revision edition) implements Request {}

  /** An operator says whether a file of instructions must state its totals. */
  record RequireTotals(boolean required, Revision revision) implements Request {}

  /** An operator clears the ledger's alarms, which also ends a freeze. */
  record ClearAlarms(Revision revision) implements Request {}

  /**
   * Messages from a neighbour. Those already applied are skipped, and a gap drops them all.
   *
   * @param firstPosition of the first message; a link's positions start at 1
   * @param acknowledged how many of this ledger's messages the neighbour has applied
   */
  record Deliver(LedgerName from, long firstPosition, List<Message> messages, long acknowledged)
      implements Command {}

  /** The leader has seen a neighbour stop, or start again, acknowledging messages. */
  record LinkState(LedgerName neighbour, boolean stalled) implements Command {}

  /** The only commands that a ledger applies while it may have gone back in time. */
  sealed interface Recovering extends Command
      permits Protecting, SealKey, Rebuilding, Restored, Unwitnessed, Unheard, Excused, Compared {}

  /**
   * The leader was read from a backup, so the ledger must wait for its neighbours.
   *
   * @param forgotten the children that were admitted after the backup, which must answer too
   * @param wallMillis by the leader's clock, or 0. It tells two restores of one backup apart
   */
  record Restored(List<Newcomer> forgotten, long wallMillis) implements Recovering {
    public Restored(List<Newcomer> forgotten) {
      this(forgotten, 0);
    }

    public Restored() {
      this(List.of());
    }
  }

  /** The key of the ledger's seals, which its first leader draws. */
  record SealKey(Secret key) implements Recovering {}

  /** A neighbour shows no gap, but is no witness: it may have gone back in time as well. */
  record Unwitnessed(LedgerName neighbour) implements Recovering {}

  /** After a start of the whole group, a parent or the other root has not answered in time. */
  record Unheard(LedgerName neighbour) implements Recovering {}

  /** An operator lets a restored ledger go on without this child's answer. */
  record Excused(LedgerName child) implements Recovering {}

  /**
   * The leader has compared a link with the neighbour's end of it.
   *
   * @param lostSent messages that the neighbour has from this ledger, which does not know of them
   * @param lostReceived messages that this ledger once acknowledged, and has not applied
   */
  record Compared(LedgerName neighbour, long lostSent, long lostReceived) implements Recovering {
    public boolean isGap() {
      return lostSent > 0 || lostReceived > 0;
    }

    public Compared widest(Compared other) {
      return new Compared(
          neighbour,
          Math.max(lostSent, other.lostSent),
          Math.max(lostReceived, other.lostReceived));
    }

    public void write(ByteWriter out) {
      neighbour.write(out);
      out.writeLong(lostSent).writeLong(lostReceived);
    }

    public static Compared read(ByteReader in) {
      return new Compared(LedgerName.read(in), in.readLong(), in.readLong());
    }
  }

  /**
   * The leader has found that an outcome could take this much longer than the ladder allows.
   *
   * @param leadMillis the part of that by which a fast clock may put a cut-off late
   */
  record Widen(long extraMillis, long leadMillis) implements Command {}

  /** The leader's disk takes this long over each sync, or so little that it counts as nothing. */
  record SyncTime(long millis) implements Command {}

  /** What a leader logs about the levels that its links speak. It lets no time pass. */
  sealed interface Levelling extends Command {
    /**
     * No release is staged, so the ledger promises each neighbour the level that both have offered.
     */
    record Promise() implements Levelling {}

    /** That neighbour's books have gone back to a release that speaks only the first level. */
    record WentBack(LedgerName neighbour) implements Levelling {}
  }

  /**
   * The last entry that the rules {@code from} apply. Only blank ones follow, until the rules
   * {@code to} have taken over the books. Releases tell each other of it, so its layout never
   * changes.
   *
   * @param term with {@code index}, its own place in the log
   * @param earlier where the terms before its own ended. From those, a replica that lacks it can
   *     tell which of its entries were committed
   */
  record Stop(long from, long to, int term, long index, List<TermEnd> earlier) implements Command {
    /** The last entry of a term. */
    public record TermEnd(int term, long index) {}

    /** Whether that entry is this one, or comes before it in its log. */
    public boolean covers(int itsTerm, long itsIndex) {
      return itsTerm == term
          ? itsIndex <= index
          : earlier.stream().anyMatch(end -> end.term == itsTerm && itsIndex <= end.index);
    }

    public void write(ByteWriter out) {
      out.writeLong(from).writeLong(to).writeInt(term).writeLong(index);
      out.writeList(earlier, (end, list) -> list.writeInt(end.term).writeLong(end.index));
    }

    public static Stop read(ByteReader in) {
      return new Stop(
          in.readLong(),
          in.readLong(),
          in.readInt(),
          in.readLong(),
          in.readList(list -> new TermEnd(list.readInt(), list.readLong())));
    }
  }

  /** Only lets time pass. */
  record Tick() implements Command {}
}
