package org.tidewater.ledger.pair;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.mail.House;
import org.tidewater.ledger.seal.Curve;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The key that the cards of all an institution's ledgers bear. The top ledger derives it from the
 * key of its seals, which every backup has, and tells its funds the public half.
 */
final class InstitutionKey {
  private final Context context;
  private final House house;

  /** A fund's, from its parent. */
  private Message.@Nullable Institution told;

  /** The top ledger's, once it has been worked out. */
  private @Nullable CardKey derived;

  private boolean hasToldFunds;

  InstitutionKey(Context context, House house) {
    this.context = context;
    this.house = house;
  }

  boolean isKnown() {
    return context.config().isFund()
        ? told != null
        : context.config().role() == Role.INSTITUTION
            && context.seals().hasKey()
            && context.config().rules().dialect().highest() >= Message.InHouse.LEVEL;
  }

  @Nullable CardKey get() {
    if (told != null) {
      return told.key();
    }
    if (derived == null && isKnown()) {
      derived = Curve.publicKey(scalar());
    }
    return derived;
  }

  private byte[] scalar() {
    ByteWriter out = new ByteWriter();
    context.seals().institutionKey(new Hasher()).write(out);
    return out.toArray();
  }

  /** Only a fund that runs 0.5.0 heeds it. */
  private boolean isOriginal() {
    return context.seals().marksTickets() && (told == null || told.isOriginal());
  }

  /** Null if that key is worthless. */
  @Nullable PairKey sharedWith(CardKey theirs, Ciphers ciphers) {
    CardKey ours = get();
    if (ours == null || ours.equals(theirs)) {
      return null;
    }
    try {
      Secret shared = Secret.read(new ByteReader(Curve.agree(scalar(), theirs)));
      return new PairKey(1, from(ours, shared, ciphers), from(theirs, shared, ciphers));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static Secret from(CardKey sender, Secret shared, Ciphers ciphers) {
    sender.write(ciphers.begin(shared, Ciphers.Purpose.TRUNK));
    return ciphers.finish();
  }

  void hear(Message.Institution fromParent) {
    if (told == null || !told.isOriginal() || !told.key().equals(fromParent.key())) {
      told = fromParent;
    }
    tellFunds();
  }

  /** A fund may have spoken before this ledger had the key, or was upgraded. */
  boolean isOwedToFunds() {
    return !hasToldFunds
        && context.levels().hasHeardAny()
        && !context.config().isFund()
        && isKnown();
  }

  void tellFunds() {
    tellFunds(null);
  }

  private void tellFunds(@Nullable Link newcomer) {
    hasToldFunds = true;
    house.funds().forEach(fund -> tell(fund, fund.equals(newcomer)));
  }

  /** A fund that is answered the first time that it speaks has printed no card without the key. */
  void met(Link fund, boolean isNew) {
    if (isKnown() && hasToldFunds) {
      tell(fund, isNew);
    } else if (isKnown()) {
      tellFunds(isNew ? fund : null);
    }
  }

  private void tell(Link fund, boolean isNew) {
    fund.send(new Message.Institution(Objects.requireNonNull(get()), isNew || isOriginal()));
  }

  void write(ByteWriter out) {
    out.writeBoolean(hasToldFunds);
    out.writeNullable(
        told,
        (word, _) -> {
          word.key().write(out);
          out.writeBoolean(word.isOriginal());
        });
  }

  void restore(ByteReader in) {
    hasToldFunds = in.readBoolean();
    told = in.readNullable(_ -> new Message.Institution(CardKey.read(in), in.readBoolean()));
  }
}
