package org.tidewater.ledger.command;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Encodes {@link Control} and {@link Access} requests, after {@link CommandCodec}'s tag. */
final class DeskCodec {
  private DeskCodec() {}

  static void write(Control control, ByteWriter out) {
    control.client().write(out);
    control.reference().write(out);
    switch (control) {
      case Command.Cancel _ -> out.writeByte(1);
      case Control.Hold hold -> hold.revision().write(out.writeByte(2).writeBoolean(hold.held()));
      case Control.Prioritise change ->
          change.revision().write(out.writeByte(3).writeByte(change.priority()));
    }
  }

  static Control readControl(ByteReader in) {
    ClientId client = ClientId.read(in);
    Reference reference = Reference.read(in);
    return switch (in.readByte()) {
      case 1 -> new Command.Cancel(client, reference);
      case 2 -> new Control.Hold(client, reference, in.readBoolean(), Revision.read(in));
      case 3 -> new Control.Prioritise(client, reference, in.readByte(), Revision.read(in));
      default -> throw new MalformedException("no such change to an instruction");
    };
  }

  static void write(Access access, ByteWriter out) {
    switch (access) {
      case Access.Issue issue -> issue.grant().write(out.writeByte(1));
      case Access.Revoke revoke -> out.writeByte(2).writeString(revoke.name().value());
      case Access.Signed signed ->
          CommandCodec.write(
              signed.request(), out.writeByte(3).writeString(signed.signer().value()));
    }
  }

  static Access readAccess(ByteReader in) {
    int tag = in.readByte();
    return tag == 3
        ? new Access.Signed(CredentialName.read(in), readRequest(in))
        : readUnsignedAccess(tag, in);
  }

  static Access readUnsignedAccess(int tag, ByteReader in) {
    return switch (tag) {
      case 1 -> new Access.Issue(Grant.read(in));
      case 2 -> new Access.Revoke(CredentialName.read(in));

      default -> throw new MalformedException("no such request about credentials");
    };
  }

  private static Command.Request readRequest(ByteReader in) {
    if (CommandCodec.readUnsigned(in) instanceof Command.Request request) {
      return request;
    }
    throw new MalformedException("only a request is signed");
  }
}
