package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** An operator's word on what a rebuild has left open. */
public sealed interface Clearing extends Command.Request {
  /** Books what is in suspense under this hash to an account: all, or only this asset or side. */
  record Allocate(
      HashLock hash, @Nullable Asset asset, @Nullable Direction side, AccountPath account)
      implements Clearing {
    public Allocate(HashLock hash, @Nullable Asset asset, AccountPath account) {
      this(hash, asset, null, account);
    }

    public boolean names(Settlement leg) {
      return (asset == null || asset.equals(leg.leg().asset()))
          && (side == null || side == leg.direction());
    }
  }

  /** Ends the attempt under this hash, which is held because nobody can show how it ended. */
  record Decide(HashLock hash, boolean settled) implements Clearing {}

  /** Gives this root's leg of a trade that is known to have settled, and whose amount is lost. */
  record StateLeg(HashLock hash, Leg leg) implements Clearing {}

  default void write(ByteWriter out) {
    switch (this) {
      case Allocate(HashLock hash, Asset asset, Direction side, AccountPath account) -> {
        hash.write(out.writeByte(1));
        out.writeNullable(asset, Asset::write).writeNullable(side, (one, _) -> out.writeEnum(one));
        account.write(out);
      }
      case Decide(HashLock hash, boolean settled) -> {
        hash.write(out.writeByte(2));
        out.writeBoolean(settled);
      }
      case StateLeg(HashLock hash, Leg leg) -> {
        hash.write(out.writeByte(3));
        leg.write(out);
      }
    }
  }

  static Clearing read(ByteReader in) {
    return switch (in.readByte()) {
      case 1 ->
          new Allocate(
              HashLock.read(in),
              in.readNullable(Asset::read),
              in.readNullable(Direction::read),
              AccountPath.read(in));
      case 2 -> new Decide(HashLock.read(in), in.readBoolean());
      case 3 -> new StateLeg(HashLock.read(in), Leg.read(in));
      default -> throw new MalformedException("no such way to clear suspense");
    };
  }
}
