package org.tidewater.ledger.command;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * A page of what a ledger knows of one link, for the neighbour that is being rebuilt. It holds
 * nothing that the link has not carried, or was about to.
 *
 * @param end on the last page only
 */
public record Testimony(List<Item> items, @Nullable End end) {
  /** Leaves room for a link to run on for ever. */
  private static final long LAST_POSITION = 1L << 60;

  /**
   * What the rebuilt ledger asks.
   *
   * @param id the time at which its rebuild began, so a later one has a greater
   * @param since the last position of which its books know the settlement
   * @param booksMillis the time of those books
   * @param rootIsLost whether every ledger from the asker up to its root is being rebuilt, so that
   *     only those below may know of a settlement
   */
  public record Request(
      long id,
      long since,
      long booksMillis,
      long sent,
      long acknowledged,
      long received,
      boolean rootIsLost) {
    public Request {
      var _ = new Deadline(id);
      LongStream.of(since, sent, acknowledged, received).forEach(Testimony::checkPosition);
    }

    /** The id of a root's question to a child that says it is ahead. It cuts nothing. */
    public static final long CHALLENGE = 0;

    public static Request challenge(long since, long booksMillis) {
      return new Request(CHALLENGE, since, booksMillis, 0, 0, 0, false);
    }

    /** For a link that must be cut once more, past this position. */
    public Request again(long sentNow) {
      return new Request(id + 1, since, booksMillis, sentNow, acknowledged, received, rootIsLost);
    }

    /** For books that now have every settlement up to this position. */
    public Request after(long position) {
      return new Request(
          id, Math.max(since, position), booksMillis, sent, acknowledged, received, rootIsLost);
    }

    public Request withRootLost() {
      return new Request(id + 1, since, booksMillis, sent, acknowledged, received, true);
    }

    public void write(ByteWriter out) {
      LongStream.of(id, since, booksMillis, sent, acknowledged, received).forEach(out::writeLong);
      out.writeBoolean(rootIsLost);
    }

    public static Request read(ByteReader in) {
      return new Request(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readBoolean());
    }
  }

  /** One fact. */
  public sealed interface Item {}

  /**
   * It was booked, by the SETTLED at this position, or at 0 if only a ledger further down has it.
   *
   * @param scope as the parent sees it. Null outside an institution, or if it is forgotten
   */
  public record Posted(
      long position, Settlement settlement, Via via, Seal seal, @Nullable Scope scope)
      implements Item {
    public Posted(long position, Settlement settlement, Via via, Seal seal) {
      this(position, settlement, via, seal, null);
    }
  }

  /** From a child: a lock, or with no cut-off an EXPECT, that has had no outcome. */
  public record Open(
      HashLock hash, @Nullable Cutoff cutoff, Direction direction, Terms terms, Via via, Seal seal)
      implements Item {}

  /** From a child that is being rebuilt too: a leg that its old books were waiting for. */
  public record Awaited(HashLock hash, Tree tree, Direction direction) implements Item {}

  /** From the other root: the DECIDED at this position, or at 0 if only its children show it. */
  public record Decided(long position, Message.Decided decision) implements Item {}

  /**
   * From the depository, shares that are still locked. From the cash root, an attempt that it
   * holds.
   */
  public record Undecided(Attempt attempt) implements Item {}

  /** A corporate action, from level 3. These come before all else. */
  public record Noticed(Message.Notice notice) implements Item {}

  /** What the sender's end of the link has in a tree, with each balance weighted by its asset. */
  public record Total(Tree tree, long weightedSum) implements Item {}

  /** From books that serve: every settlement up to this position is in this page or an earlier. */
  public record Through(long position) implements Item {
    public Through {
      checkPosition(position);
    }
  }

  /** From the depository: a child says that it has booked this attempt, and has no seal to show. */
  public record Hearsay(Cutoff cutoff, Secret secret) implements Item {
    public Attempt attempt() {
      return new Attempt(secret.hash(), cutoff);
    }
  }

  /**
   * Where the sender's end of the link now stands.
   *
   * @param reached how many messages it had applied before the link was cut
   * @param sure whether no outcome can have reached the sender's branch but those that it has
   *     shown. From a parent: whether no leg of the asker's can be left in a suspense above it
   * @param rebuilding whether it is being rebuilt too, and so will ask in its turn
   * @param lacksSome whether a ledger below it has yet to answer. A second RESUMED ends that
   */
  public record End(
      long sent, long received, long reached, boolean sure, boolean rebuilding, boolean lacksSome) {
    public End {
      checkPosition(sent);
      checkPosition(received);
    }

    public End ofOneThatIsRebuilt() {
      return new End(sent, received, reached, sure, true, lacksSome);
    }

    public End lackingNone() {
      return new End(sent, received, reached, sure, rebuilding, false);
    }

    public void write(ByteWriter out) {
      out.writeLong(sent)
          .writeLong(received)
          .writeLong(reached)
          .writeBoolean(sure)
          .writeBoolean(rebuilding)
          .writeBoolean(lacksSome);
    }

    public static End read(ByteReader in) {
      return new End(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readBoolean(),
          in.readBoolean(),
          in.readBoolean());
    }
  }

  private static void checkPosition(long position) {
    if (position < 0) {
      throw new IllegalArgumentException("a link's position is not negative");
    }
  }

  /** Whether a link may be moved there on a neighbour's word. */
  public static boolean isWithinReach(long position) {
    return position <= LAST_POSITION;
  }

  /** Without what later levels have added. */
  public Testimony atLevel(int level) {
    return new Testimony(
        items.stream()
            .filter(item -> levelOf(item) <= level)
            .map(item ->
                level == Dialect.FIRST_LEVEL && item instanceof Posted one
                    ? new Posted(one.position(), one.settlement(), one.via(), one.seal())
                    : item)
            .toList(),
        end);
  }

  private static int levelOf(Item item) {
    return switch (item) {
      case Posted _, Open _, Awaited _, Decided _, Undecided _, Hearsay _ -> Dialect.FIRST_LEVEL;
      case Total _ -> Dialect.PRIVATE_LEVEL;
      case Through _, Noticed _ -> Dialect.THIRD_LEVEL;
    };
  }

  public void write(ByteWriter out) {
    out.writeList(items, Testimony::writeItem).writeNullable(end, End::write);
  }

  public static Testimony read(ByteReader in) {
    return new Testimony(in.readList(Testimony::readItem), in.readNullable(End::read));
  }

  public static void writeItem(Item item, ByteWriter out) {
    switch (item) {
      case Posted posted -> {
        posted
            .settlement()
            .write(out.writeByte(posted.scope() == null ? 1 : 8).writeLong(posted.position()));
        posted.via().write(out);
        posted.seal().write(out);
        if (posted.scope() != null) {
          posted.scope().write(out);
        }
      }
      case Open open -> {
        open.hash().write(out.writeByte(2));
        open.terms()
            .write(out.writeNullable(open.cutoff(), Cutoff::write).writeEnum(open.direction()));
        open.via().write(out);
        open.seal().write(out);
      }
      case Decided(long position, Message.Decided decision) -> {
        decision.secret().write(out.writeByte(3).writeLong(position));
        decision.attempt().cutoff().write(out);
        decision.memo().write(out);
      }
      case Hearsay(Cutoff cutoff, Secret secret) -> {
        cutoff.write(out.writeByte(6));
        secret.write(out);
      }
      case Awaited leg ->
          leg.hash().write(out.writeByte(5).writeEnum(leg.tree()).writeEnum(leg.direction()));
      case Total(Tree tree, long sum) -> out.writeByte(7).writeEnum(tree).writeLong(sum);
      case Through(long position) -> out.writeByte(9).writeLong(position);
      case Undecided(Attempt attempt) -> attempt.write(out.writeByte(4));
      case Noticed(Message.Notice notice) -> MessageCodec.write(notice, out.writeByte(10));
    }
  }

  public static Item readItem(ByteReader in) {
    return switch (in.readByte()) {
      case 1 -> new Posted(in.readLong(), Settlement.read(in), Via.read(in), Seal.read(in));
      case 8 ->
          new Posted(
              in.readLong(), Settlement.read(in), Via.read(in), Seal.read(in), Scope.read(in));
      case 2 ->
          new Open(
              HashLock.read(in),
              in.readNullable(Cutoff::read),
              Direction.read(in),
              Terms.read(in),
              Via.read(in),
              Seal.read(in));
      case 3 -> {
        long position = in.readLong();
        Secret secret = Secret.read(in);
        Attempt attempt = new Attempt(secret.hash(), Cutoff.read(in));
        yield new Decided(position, new Message.Decided(attempt, secret, Memo.read(in)));
      }
      case 5 -> {
        Tree tree = Tree.read(in);
        Direction direction = Direction.read(in);
        yield new Awaited(HashLock.read(in), tree, direction);
      }
      case 6 -> new Hearsay(Cutoff.read(in), Secret.read(in));
      case 7 -> new Total(Tree.read(in), in.readLong());
      case 9 -> new Through(in.readLong());
      case 4 -> new Undecided(Attempt.read(in));
      case 10 -> {
        if (MessageCodec.read(in) instanceof Message.Notice notice) {
          yield new Noticed(notice);
        }
        throw new MalformedException("only a notice shows a corporate action");
      }
      default -> throw new MalformedException("no such item of testimony");
    };
  }
}
