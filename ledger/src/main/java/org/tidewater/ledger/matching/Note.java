package org.tidewater.ledger.matching;

import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.seal.PartOffer;
import org.tidewater.protocol.value.CurrencyScales;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * What two ledgers tell each other of a trade. The side with the secret is the issuer, whose offer
 * is a ticket, and the other is the taker. Hearing a note again changes nothing.
 */
sealed interface Note {
  /** In what is about no one offer. */
  HashLock NO_HASH = new HashLock(0, 0, 0, 0);

  /** An offer's own hash, and from {@link Take} on the ticket's. */
  HashLock hash();

  /**
   * An instruction that is not matched yet, which its receiver shows as an allegement.
   *
   * @param answers the first word of the hash of the offer that it accepts, or 0
   */
  record Offer(HashLock hash, MatchTerms terms, long answers) implements Note {}

  /**
   * The offer has ended unmatched.
   *
   * @param expiredMillis as {@link Expiries#throughMillis}. 0.5.0 sends padding in its place
   */
  record Withdraw(HashLock hash, long expiredMillis) implements Note {}

  /**
   * The taker asks for a ticket, for these times, and ends its own offer. It is not yet bound.
   *
   * @param struck left out if it could bear on no market claim. 0.6.0 takes it for padding
   */
  record Take(
      HashLock hash,
      HashLock ownOffer,
      Deadline deadline,
      SettlementDate date,
      Mark mark,
      Struck struck)
      implements Note {
    /** Padding begins with 0, so this does not. Beside a date, a parcel has room for no time. */
    private void writeStruck(ByteWriter out) {
      if (struck.isKnown()) {
        out.writeByte(((struck.tradeDay() >> Byte.SIZE) + 1) & 0xff)
            .writeByte(struck.tradeDay() & 0xff);
        if (!date.isStated()) {
          out.writeVarint(struck.matchedMillis());
        }
      }
    }

    private static Take read(
        HashLock hash,
        HashLock ownOffer,
        Deadline deadline,
        SettlementDate date,
        Mark mark,
        ByteReader rest) {
      int first = rest.remaining() == 0 ? 0 : rest.readByte();
      Struck struck =
          first == 0
              ? Struck.UNKNOWN
              : new Struck(
                  (first - 1) << Byte.SIZE | rest.readByte(),
                  date.isStated() ? date.encodedMillis() : rest.readVarint());
      return new Take(hash, ownOffer, deadline, date, mark, struck);
    }
  }

  /**
   * The issuer binds itself, until that taker answers.
   *
   * @param taker the first word of the hash of its offer
   */
  record Confirm(HashLock hash, long taker, HashLock settling) implements Note {}

  /** If the taker agrees, the trade is matched. If not, it had ended, and the issuer is free. */
  record Answer(HashLock hash, long taker, boolean agrees, long expiredMillis) implements Note {}

  /** Its sender wants the matched trade ended, and cannot take that back. */
  record Cancel(HashLock hash) implements Note {}

  /** Its sender has no room for that offer, and will say when it has. */
  record Return(HashLock hash) implements Note {}

  /** Its sender has room for so many of the offers that it returned. */
  record Invite(HashLock hash, long offers) implements Note {}

  /** Its sender is guessing with these terms, and goes on. */
  record Hint(HashLock hash, MatchTerms terms) implements Note {}

  /** As {@link Withdraw}, for an amended offer. {@code heir} starts its next hash. */
  record Replace(HashLock hash, long heir) implements Note {}

  /** Its sender will go on with the matched trade in parts. It takes level 3. */
  record Split(HashLock hash, PartOffer offer) implements Note {}

  /** For a reader of that level. */
  default byte[] toBytes(int level) {
    ByteWriter out = new ByteWriter(Counterparty.BODY_BYTES);
    hash().write(out);
    switch (this) {
      case Offer offer -> offer.terms().write(out.writeByte(1).writeVarint(offer.answers()));
      case Withdraw withdraw -> out.writeByte(2).writeVarint(withdraw.expiredMillis());
      case Take take when level >= Dialect.THIRD_LEVEL -> {
        // Shorter, so that one with a date still fits in one parcel.
        take.ownOffer().write(out.writeByte(11));
        take.date().write(out.writeVarint(take.deadline().epochMillis()));
        take.writeStruck(
            out.writeVarint(take.mark().version()).writeVarint(take.mark().reference()));
      }
      case Take take -> {
        take.ownOffer().write(out.writeByte(3));
        take.deadline().write(out);
        take.date().write(out);
        take.mark().write(out);
        take.writeStruck(out);
      }
      case Confirm confirm -> confirm.settling().write(out.writeByte(4).writeLong(confirm.taker()));
      case Cancel _ -> out.writeByte(5);
      case Split split -> split.offer().write(out.writeByte(23));
      case Hint hint -> hint.terms().write(out.writeByte(9));
      case Replace replace -> out.writeByte(10).writeLong(replace.heir());
      case Return _ -> out.writeByte(7);
      case Invite invite -> out.writeByte(8).writeVarint(invite.offers());
      case Answer answer ->
          out.writeByte(6)
              .writeLong(answer.taker())
              .writeBoolean(answer.agrees())
              .writeVarint(answer.expiredMillis());
    }
    return out.toArray();
  }

  /** Throws {@link MalformedException} for anything but a note. */
  static Note read(ByteReader body) {
    return body.read(in -> decode(HashLock.read(in), in));
  }

  /** A number that a later release has added at the end of a note, or 0. */
  private static long readLater(ByteReader in) {
    return in.remaining() == 0 ? 0 : in.readVarint();
  }

  private static Note decode(HashLock hash, ByteReader in) {
    return switch (in.readByte()) {
      case 1 -> {
        long answers = in.readVarint();
        MatchTerms terms = MatchTerms.read(in);
        if (terms.cash() != null && !CurrencyScales.ALL.containsKey(terms.cash().asset())) {
          throw new MalformedException("no client here could be shown that currency");
        }
        yield new Offer(hash, terms, answers);
      }
      case 2 -> new Withdraw(hash, readLater(in));
      case 3 ->
          Take.read(
              hash,
              HashLock.read(in),
              Deadline.read(in),
              SettlementDate.read(in),
              Mark.read(in),
              in);
      case 4 -> new Confirm(hash, in.readLong(), HashLock.read(in));
      case 5 -> new Cancel(hash);
      case 6 -> new Answer(hash, in.readLong(), in.readBoolean(), readLater(in));
      case 7 -> new Return(hash);
      case 8 -> new Invite(hash, in.readVarint());
      case 9 -> new Hint(hash, MatchTerms.read(in));
      case 10 -> new Replace(hash, in.readLong());
      case 11 ->
          Take.read(
              hash,
              HashLock.read(in),
              new Deadline(in.readVarint()),
              SettlementDate.read(in),
              new Mark(in.readVarint(), in.readVarint()),
              in);
      case 23 -> new Split(hash, PartOffer.read(in));
      default -> throw new MalformedException("no such note");
    };
  }
}
