package org.tidewater.ledger.command;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Encodes a {@link Control}, after {@link CommandCodec}'s tag. */
final class ControlCodec {
  private ControlCodec() {}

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

  static Control read(ByteReader in) {
    ClientId client = ClientId.read(in);
    Reference reference = Reference.read(in);
    return switch (in.readByte()) {
      case 1 -> new Command.Cancel(client, reference);
      case 2 -> new Control.Hold(client, reference, in.readBoolean(), Revision.read(in));
      case 3 -> new Control.Prioritise(client, reference, in.readByte(), Revision.read(in));
      default -> throw new MalformedException("no such change to an instruction");
    };
  }
}
