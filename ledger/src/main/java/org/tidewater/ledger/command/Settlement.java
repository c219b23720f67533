package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One leg that has settled, as the ledger below a link sees it. */
public record Settlement(Attempt attempt, Secret secret, Kind kind, Direction direction, Leg leg) {
  /**
   * Whether it is a leg of the side that lacks the secret: a trade's buyer, or a transfer's payer.
   */
  public boolean isTakers() {
    return isDebit() == (kind == Kind.TRANSFER || leg.tree() == Tree.CASH);
  }

  public boolean isDebit() {
    return direction == Direction.OUT;
  }

  public long signedUnits() {
    return isDebit() ? -leg.amount().units() : leg.amount().units();
  }

  /** The same, for the holder on its other side. */
  public Settlement opposite() {
    return new Settlement(attempt, secret, kind, isDebit() ? Direction.IN : Direction.OUT, leg);
  }

  /** For a neighbour that speaks this level. The scope is as the link's upper end sees it. */
  public Message.Restated restated(@Nullable Scope scope, Seal seal, int level) {
    return new Message.Restated(
        attempt,
        secret,
        kind,
        direction,
        leg,
        level < Dialect.PRIVATE_LEVEL ? null : scope,
        level < Dialect.THIRD_LEVEL ? Seal.NONE : seal);
  }

  public void write(ByteWriter out) {
    secret.write(out);
    attempt.cutoff().write(out);
    leg.write(out.writeEnum(kind).writeEnum(direction));
  }

  public static Settlement read(ByteReader in) {
    Secret secret = Secret.read(in);
    Attempt attempt = new Attempt(secret.hash(), Cutoff.read(in));
    return new Settlement(attempt, secret, Kind.read(in), Direction.read(in), Leg.read(in));
  }
}
