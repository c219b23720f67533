package org.tidewater.ledger;

import java.util.OptionalInt;
import java.util.PrimitiveIterator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Control;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.HashLock;

/**
 * Tells a leader the weight of the open block that a small input would set to work, or 0 if there
 * is none. It only reads, and no replica's books depend on what it says.
 */
public final class Scales {
  private final Parts parts;

  Scales(Parts parts) {
    this.parts = parts;
  }

  /** While there is none, nothing need be weighed. */
  public boolean hasOpenBlock() {
    return parts.parties.hasBlock();
  }

  /** Empty if its instruction is not open. */
  public OptionalInt weightOf(Control control) {
    HashLock hash = parts.parties.hashOf(control.client(), control.reference());
    return hash == null ? OptionalInt.empty() : OptionalInt.of(weightOf(hash));
  }

  /** Each is decoded only when it is asked for. */
  public PrimitiveIterator.OfInt weightsOf(MessageRun run) {
    MessageRun.Decoder messages = run.decoder(parts.context.hasher());
    return new PrimitiveIterator.OfInt() {
      @Override
      public boolean hasNext() {
        return messages.hasNext();
      }

      @Override
      public int nextInt() {
        HashLock hash = hashOf(messages.next());
        return hash == null ? 0 : weightOf(hash);
      }
    };
  }

  private int weightOf(HashLock hash) {
    int weight = parts.parties.heaviestWith(hash);
    return weight > 1 ? weight : 0;
  }

  /** A child's message counts too, since this ledger's own block may be the other side. */
  private static @Nullable HashLock hashOf(@Nullable Message message) {
    return switch (message) {
      case Message.Expect expect -> expect.hash();
      case Message.Withdraw withdraw -> withdraw.hash();
      case Message.Gone gone -> gone.hash();
      case Message.Ready ready -> ready.attempt().hash();
      case Message.Lock lock -> lock.attempt().hash();
      case Message.Locked locked -> locked.attempt().hash();
      case Message.Claim claim -> claim.attempt().hash();
      case Message.Decline decline -> decline.attempt().hash();
      case Message.Settled posting -> posting.attempt().hash();
      case Message.Refunded refund -> refund.attempt().hash();
      case Message.Across _,
          Message.Allowance _,
          Message.Resumed _,
          Message.Restated _,
          Message.Seek _,
          Message.Unseen _,
          Message.Echo _,
          Message.Speaks _,
          Message.Published _,
          Message.OfActions _,
          Message.Probe _,
          Message.Mail _ ->
          null;
      case null -> null;
    };
  }
}
