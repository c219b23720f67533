package org.tidewater.ledger.command;

import java.util.regex.Pattern;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** The requests that say what needs a second person, and give that person's word. */
public sealed interface Approving extends Command.Request {
  /** {@code revision} is of the rule, as the sender last saw it. */
  record SetRule(ApprovalRule rule, Revision revision) implements Approving {}

  /** Approves or rejects what is waiting under this id. */
  record Decide(String id, boolean approves) implements Approving {
    private static final Pattern ID = Pattern.compile("[0-9a-f]{32}(-[1-9][0-9]{0,17})?");

    public Decide {
      if (!ID.matcher(id).matches()) {
        throw new IllegalArgumentException("must be the id of a listed approval");
      }
    }
  }

  default void write(ByteWriter out) {
    switch (this) {
      case SetRule change -> {
        change.rule().write(out.writeByte(1));
        change.revision().write(out);
      }
      case Decide word -> out.writeByte(2).writeString(word.id()).writeBoolean(word.approves());
    }
  }

  static Approving read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case 1 -> new SetRule(ApprovalRule.read(in), Revision.read(in));
      case 2 -> new Decide(in.readString(), in.readBoolean());
      default -> throw new MalformedException("no such request about approvals: " + tag);
    };
  }
}
