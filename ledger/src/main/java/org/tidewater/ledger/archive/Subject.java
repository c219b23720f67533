package org.tidewater.ledger.archive;

import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What every copy of a request has in common, and so what its refusal is remembered under. */
public record Subject(int kind, String owner, String text) {
  public static Subject reference(ClientId client, Reference reference) {
    return new Subject(1, client.value(), reference.composed());
  }

  /** One client's controls of another's instruction. */
  public static Subject controlBy(ClientId sender, Control control) {
    return new Subject(
        2, sender.value(), control.client().value() + "\n" + control.reference().composed());
  }

  public static Subject grant(Grant grant) {
    return new Subject(
        3,
        grant.name().value(),
        String.join(
            "\n",
            grant.client().value(),
            grant.rights().name(),
            grant.subtree().top() == null ? "" : grant.subtree().top().value(),
            grant.tokenSha256()));
  }

  public static Subject child(LedgerName child) {
    return new Subject(4, "", child.value());
  }

  void write(ByteWriter out) {
    Compact.writeText(owner, out.writeByte(kind));
    Compact.writeText(text, out);
  }

  /** Passes over as much of a record as it must to tell. */
  boolean begins(ByteReader record) {
    return record.readByte() == kind
        && Compact.readText(record).equals(owner)
        && Compact.readText(record).equals(text);
  }
}
