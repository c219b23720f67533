package org.tidewater.ledger.command;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Encodes an {@link Access} request, after {@link CommandCodec}'s tag. */
final class AccessCodec {
  private AccessCodec() {}

  static void write(Access access, ByteWriter out) {
    switch (access) {
      case Access.Issue issue -> {
        issue.grant().write(out.writeByte(1));
        out.writeBoolean(issue.clientGiven()).writeBoolean(issue.tokenGiven());
      }
      case Access.Revoke revoke ->
          out.writeByte(2).writeString(revoke.name().value()).writeLong(revoke.issuedMillis());
      case Access.FromFile sent -> {
        sent.client().write(out.writeByte(5));
        CommandCodec.write(sent.request(), out.writeEnum(sent.rights()));
      }
      case Access.Signed signed ->
          CommandCodec.write(
              signed.request(),
              out.writeByte(3).writeString(signed.signer().value()).writeLong(signed.tokenMark()));
    }
  }

  static Access read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case 3 -> new Access.Signed(CredentialName.read(in), in.readLong(), readRequest(in));
      case 5 ->
          new Access.FromFile(ClientId.read(in), in.readEnum(Rights.values()), readRequest(in));
      default -> readUnsigned(tag, in);
    };
  }

  static Access readUnsigned(int tag, ByteReader in) {
    return switch (tag) {
      case 1 -> new Access.Issue(Grant.read(in), in.readBoolean(), in.readBoolean());
      case 2 -> new Access.Revoke(CredentialName.read(in), in.readLong());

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
