package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What an instruction calls its own party and the other, as far as it names them.
 *
 * @param byName null if it goes by ticket
 */
public record PartyNames(
    @Nullable PartyName party, @Nullable PartyName counterparty, @Nullable ByName byName) {
  public static final PartyNames NONE = new PartyNames(null, null);

  public PartyNames {
    if (byName != null && counterparty == null) {
      throw new IllegalArgumentException("an instruction by name names its counterparty");
    }
  }

  public PartyNames(@Nullable PartyName party, @Nullable PartyName counterparty) {
    this(party, counterparty, null);
  }

  int partyDigest(HashLock salt) {
    return party == null ? Ticket.UNNAMED : party.digest(salt);
  }

  int counterpartyDigest(HashLock salt) {
    return counterparty == null ? Ticket.UNNAMED : counterparty.digest(salt);
  }

  void write(ByteWriter out) {
    Compact.writeText(party == null ? "" : party.value(), out);
    Compact.writeText(counterparty == null ? "" : counterparty.value(), out);
    out.writeNullable(byName, ByName::write);
  }

  static PartyNames read(ByteReader in) {
    return new PartyNames(readName(in), readName(in), in.readNullable(ByName::read));
  }

  private static @Nullable PartyName readName(ByteReader in) {
    String text = Compact.readText(in);
    return text.isEmpty() ? null : new PartyName(text);
  }
}
