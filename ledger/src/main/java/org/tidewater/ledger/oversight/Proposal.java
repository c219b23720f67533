package org.tidewater.ledger.oversight;

import java.util.Comparator;
import java.util.HexFormat;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/**
 * Something that one person has asked for, and another must approve.
 *
 * @param id a digest of what was asked, so an approval holds for nothing else, and then the number
 *     of approvals that were refused, if any were
 * @param request what an approval carries out. A trade or a transfer is in the books already, on
 *     hold, and has here the {@link Command.Cancel} that a rejection carries out
 */
public record Proposal(
    String id,
    Sender maker,
    Command.Request request,
    long madeMillis,
    long lapsesMillis,
    Proposal.State state,
    Proposal.Place place) {
  private static final int DIGEST_BYTES = 16;

  /**
   * The moves of one list wait in one queue, and are approved in its order. Anything else is alone
   * in its queue. Nothing here counts another client's work.
   *
   * @param queue the id of its first
   */
  public record Place(String queue, int number) implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparing(Place::queue).thenComparingInt(Place::number);

    static Place first(String id) {
      return new Place(id, 0);
    }

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  /** One that is decided is kept until it lapses, as the answer to copies. */
  public enum State {
    WAITING,
    APPROVED,
    REJECTED
  }

  /** Whether a credential may see it. It takes a sub-tree as wide as its maker's. */
  public boolean isFor(Rights rights, Subtree subtree) {
    boolean forTraders =
        request instanceof Command.Cancel
            || request instanceof Command.Claim
            || (request instanceof Command.Instruct instruct
                && instruct.order() instanceof Order.Move);
    return subtree.covers(maker.subtree()) && (forTraders || rights == Rights.OPERATOR);
  }

  /** Sorts as proposals are listed: the oldest first, and a queue in its order. */
  public String cursor() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(madeMillis) + place.queue() + hex.toHexDigits(place.number()) + digest();
  }

  /** The part of its id that never changes. */
  String digest() {
    return digestIn(id);
  }

  static String digestIn(String id) {
    return id.substring(0, 2 * DIGEST_BYTES);
  }

  /** It goes on waiting, under an id that no copy of the refused approval has. */
  Proposal afterRefusal() {
    long refusals = id.equals(digest()) ? 0 : Long.parseLong(id.substring(digest().length() + 1));
    return new Proposal(
        digest() + "-" + (refusals + 1), maker, request, madeMillis, lapsesMillis, state, place);
  }

  /**
   * Whether its end answers all its copies. A rule or a card has no other name to be asked under.
   */
  boolean endsForGood() {
    return request instanceof Command.Instruct || request instanceof Access.Issue;
  }

  /** Such a request has a new id each time that it waits, or an old approval would serve again. */
  static boolean canBeAskedAgain(Command.Request request) {
    return request instanceof Carding.Add
        || request instanceof Approving.SetRule
        || request instanceof CorporateAction;
  }

  boolean isAskedBy(Command.Request other) {
    return (canBeAskedAgain(request) ? idOf(request) : digest()).equals(idOf(other));
  }

  Proposal in(State next, long atMostUntilMillis) {
    return new Proposal(
        id, maker, request, madeMillis, Math.min(lapsesMillis, atMostUntilMillis), next, place);
  }

  Proposal until(long millis) {
    return new Proposal(id, maker, request, madeMillis, millis, state, place);
  }

  Proposal with(Sender asker, Place at) {
    return new Proposal(id, asker, request, madeMillis, lapsesMillis, state, at);
  }

  /** Leaves out what the server draws afresh for each copy. */
  static String idOf(Command.Request request) {
    ByteWriter out = new ByteWriter();
    switch (request) {
      case Command.Instruct instruct -> {
        instruct.client().write(out.writeByte(1));
        instruct.reference().write(out);
        OrderCodec.write(instruct.order().simplified(), out);
      }
      case Command.Claim claim -> out.writeByte(5).writeString(idOf(claim.request()));
      case Access.Issue issue -> issue.grant().write(out.writeByte(2));
      case Carding.Add add -> add.card().write(out.writeByte(3));
      default -> CommandCodec.write(request, out.writeByte(4));
    }
    return digestOf(out);
  }

  static String digestOf(ByteWriter out) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(out.toArray()), 0, DIGEST_BYTES);
  }

  void write(ByteWriter out) {
    maker.write(out.writeString(id));
    CommandCodec.write(request, out);
    out.writeLong(madeMillis).writeLong(lapsesMillis).writeEnum(state);
  }

  static Proposal read(ByteReader in) {
    String id = in.readString();
    return new Proposal(
        id,
        Sender.read(in),
        (Command.Request) CommandCodec.read(in),
        in.readLong(),
        in.readLong(),
        in.readEnum(State.values()),
        Place.first(digestIn(id)));
  }
}
