package org.tidewater.ledger.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** An operator changes whom the ledger can trade with by name. A repeat changes nothing. */
public sealed interface Carding extends Command.Request {
  /**
   * Takes a new counterparty's card, or a known one's next.
   *
   * @param keys one for each of this ledger's own cards that is in use, or is about to be
   * @param entropy freshly drawn, for addresses and moments
   */
  record Add(Card card, List<PairKey> keys, Secret entropy, @Nullable Try sent) implements Carding {
    public Add(Card card, List<PairKey> keys, Secret entropy) {
      this(card, keys, entropy, null);
    }

    public Add as(Try sender) {
      return new Add(card, keys, entropy, sender);
    }
  }

  /**
   * Stops trusting a counterparty's cards up to this generation, for good.
   *
   * @param key of one of those cards. With it, a late copy spares whoever has the name by then
   */
  record Revoke(PartyName name, int upToGeneration, @Nullable Try sent, @Nullable CardKey key)
      implements Carding {
    public Revoke(PartyName name, int upToGeneration, @Nullable Try sent) {
      this(name, upToGeneration, sent, null);
    }

    public Revoke(PartyName name, int upToGeneration) {
      this(name, upToGeneration, null);
    }
  }

  /** Who sent a request, and the last of its refusals that it had heard of. */
  record Try(ClientId client, long afterRefusal) {
    void write(ByteWriter out) {
      client.write(out);
      out.writeLong(afterRefusal);
    }

    static Try read(ByteReader in) {
      return new Try(ClientId.read(in), in.readLong());
    }
  }

  /** Starts this ledger's next card, once an {@link Add} has brought each counterparty's key. */
  record Rotate(int generation) implements Carding {}

  /** Stops using this ledger's own cards up to this generation. The newest always stays. */
  record Retire(int upToGeneration) implements Carding {}

  default void write(ByteWriter out) {
    switch (this) {
      case Add add -> {
        Try sent = add.sent();
        add.card().write(out.writeByte(sent == null ? 1 : 6));
        add.entropy().write(out.writeList(add.keys(), PairKey::write));
        if (sent != null) {
          sent.write(out);
        }
      }
      case Revoke(var name, var upToGeneration, var sent, var key) when key != null -> {
        name.write(out.writeByte(7));
        key.write(out.writeInt(upToGeneration).writeNullable(sent, Try::write));
      }
      case Revoke revoke -> {
        Try sent = revoke.sent();
        revoke.name().write(out.writeByte(sent == null ? 2 : 5));
        out.writeInt(revoke.upToGeneration());
        if (sent != null) {
          sent.write(out);
        }
      }
      case Rotate rotate -> out.writeByte(3).writeInt(rotate.generation());
      case Retire retire -> out.writeByte(4).writeInt(retire.upToGeneration());
    }
  }

  static Carding read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case 1 -> new Add(Card.read(in), in.readList(PairKey::read), Secret.read(in));
      case 2 -> new Revoke(PartyName.read(in), in.readInt());
      case 3 -> new Rotate(in.readInt());
      case 4 -> new Retire(in.readInt());
      case 5 -> new Revoke(PartyName.read(in), in.readInt(), Try.read(in));
      case 6 -> new Add(Card.read(in), in.readList(PairKey::read), Secret.read(in), Try.read(in));
      case 7 ->
          new Revoke(
              PartyName.read(in), in.readInt(), in.readNullable(Try::read), CardKey.read(in));
      default -> throw new MalformedException("no such change of cards: " + tag);
    };
  }
}
