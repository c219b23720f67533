package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What an instruction calls its own party and the other, as far as it names them.
 *
 * @param byName null if it goes by ticket
 * @param ledgers set by the ledger, if it has a card that gives the counterparty another name
 * @param replyKey that of the {@link Ticket} that it issues
 */
public record PartyNames(
    @Nullable PartyName party,
    @Nullable PartyName counterparty,
    @Nullable ByName byName,
    @Nullable Ledgers ledgers,
    @Nullable ReplyKey replyKey) {
  /** A ledger does not know its own BIC, so a ticket calls both sides by their ledgers' names. */
  public record Ledgers(PartyName own, PartyName other) {}

  public static final PartyNames NONE = new PartyNames(null, null);

  public PartyNames {
    if (byName != null && counterparty == null) {
      throw new IllegalArgumentException("an instruction by name names its counterparty");
    }
  }

  public PartyNames(@Nullable PartyName party, @Nullable PartyName counterparty) {
    this(party, counterparty, null);
  }

  public PartyNames(
      @Nullable PartyName party, @Nullable PartyName counterparty, @Nullable ByName byName) {
    this(party, counterparty, byName, null, null);
  }

  public PartyNames between(@Nullable Ledgers found) {
    return new PartyNames(party, counterparty, byName, found, replyKey);
  }

  public PartyNames reachedBy(@Nullable ReplyKey key) {
    return new PartyNames(party, counterparty, byName, ledgers, key);
  }

  int partyDigest(HashLock salt) {
    PartyName name = party == null && ledgers != null ? ledgers.own() : party;
    return name == null ? Ticket.UNNAMED : name.digest(salt);
  }

  int counterpartyDigest(HashLock salt) {
    PartyName name = ledgers != null ? ledgers.other() : counterparty;
    return name == null ? Ticket.UNNAMED : name.digest(salt);
  }

  void write(ByteWriter out) {
    Compact.writeText(party == null ? "" : party.value(), out);
    Compact.writeText(counterparty == null ? "" : counterparty.value(), out);
    out.writeNullable(byName, ByName::write).writeBoolean(ledgers != null);
    if (ledgers != null) {
      ledgers.own().write(out);
      ledgers.other().write(out);
    }
    out.writeNullable(replyKey, ReplyKey::write);
  }

  static PartyNames read(ByteReader in) {
    return new PartyNames(
        readName(in),
        readName(in),
        in.readNullable(ByName::read),
        in.readNullable(from -> new Ledgers(PartyName.read(from), PartyName.read(from))),
        in.readNullable(ReplyKey::read));
  }

  private static @Nullable PartyName readName(ByteReader in) {
    String text = Compact.readText(in);
    return text.isEmpty() ? null : new PartyName(text);
  }
}
