package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Encodes commands for the log. The log entry around them carries the version. */
public final class CommandCodec {
  private static final int ACCESS = 50;

  private static final int IN_EPOCH = 14;
  private static final int CLAIM = 15;
  private static final int TAGGED = 9;
  private static final int AFTER_REFUSAL = 12;

  private CommandCodec() {}

  public static void write(Command command, ByteWriter out) {
    switch (command) {
      case Command.Open open -> open.account().write(out.writeByte(1));
      case Command.Instruct instruct -> {
        int form = formOf(instruct);
        instruct.client().write(out.writeByte(form));
        instruct.reference().write(out);
        OrderCodec.write(instruct.order(), out);
        out.writeNullable(instruct.secret(), Secret::write);
        if (form != 2) {
          out.writeLong(instruct.entropy());
        }
        if (form >= TAGGED) {
          instruct.tag().write(out);
        }
        if (form == AFTER_REFUSAL) {
          out.writeLong(instruct.afterRefusal());
        }
      }
      case Command.Claim claim ->
          write(
              claim.request(),
              out.writeByte(CLAIM)
                  .writeBoolean(claim.isCertain())
                  .writeNullable(claim.ifPooled(), Secret::write));
      case Command.InEpoch sent ->
          write(sent.request(), out.writeByte(IN_EPOCH).writeLong(sent.epoch()));
      case Command.InOrder list -> {
        list.client().write(out.writeByte(11).writeInt(list.items()));
        out.writeNullable(list.after(), Reference::write);
      }
      case Command.Invalid item -> {
        item.client().write(out.writeByte(13));
        item.reference().write(out);
      }
      case Command.TurnedAway refused -> {
        refused.client().write(out.writeByte(47));
        out.writeString(refused.digest()).writeInt(refused.grounds());
      }
      case Command.UseUp used -> {
        used.client().write(out.writeByte(48));
        out.writeString(used.digest());
      }
      case Command.Stamp(var client, var digest, long madeMillis) -> {
        client.write(out.writeByte(43));
        out.writeString(digest).writeLong(madeMillis);
      }
      case Command.Provided(var premises, int seen, int requests) -> {
        premises.write(out.writeByte(44));
        out.writeInt(seen).writeInt(requests);
      }
      case Command.Watch(var client, boolean isOn, var revision, long afterRefusal) -> {
        client.write(out.writeByte(49));
        revision.write(out.writeBoolean(isOn));
        out.writeVarint(afterRefusal);
      }
      case Control control -> ControlCodec.write(control, out.writeByte(3));
      case Access access -> AccessCodec.write(access, out.writeByte(ACCESS));
      case Command.ClearAlarms clear -> clear.revision().write(out.writeByte(4));
      case Command.Deliver deliver -> {
        deliver.from().write(out.writeByte(5));
        MessageRun.of(deliver.messages()).write(out.writeLong(deliver.firstPosition()));
        out.writeLong(deliver.acknowledged());
      }
      case Command.LinkState state -> {
        state.neighbour().write(out.writeByte(6));
        out.writeBoolean(state.stalled());
      }
      case Approving step -> step.write(out.writeByte(80));
      case Carding change -> change.write(out.writeByte(65));
      case Command.Admit admit -> admit.child().write(out.writeByte(20));
      case Command.RaiseLimit raise ->
          out.writeByte(25).writeEnum(raise.limit()).writeInt(raise.value());
      case Command.SetPause change -> {
        change.subtree().write(out.writeByte(27));
        change.revision().write(out.writeNullable(change.policy(), (one, to) -> to.writeEnum(one)));
      }
      case Command.SetPartials change -> {
        change.subtree().write(out.writeByte(91));
        change.revision().write(out.writeNullable(change.isOn(), (on, to) -> to.writeBoolean(on)));
      }
      case Command.Shipped(long tag, long first, long end) ->
          out.writeByte(28).writeLong(tag).writeLong(first).writeLong(end);
      case Command.Amended(var instructions, boolean isLast) ->
          out.writeByte(29).writeList(instructions, Command.Amended.Of::write).writeBoolean(isLast);
      case Command.MemoryShare share ->
          out.writeByte(26).writeLong(share.roomBytes()).writeLong(share.takenBytes());
      case Command.Levelling.Promise _ -> out.writeByte(71);
      case Command.Levelling.WentBack back -> back.neighbour().write(out.writeByte(72));
      case Command.Stop stop -> stop.write(out.writeByte(70));
      case Command.Publish(var bulletin, var edition) -> {
        bulletin.write(out.writeByte(90));
        edition.write(out);
      }
      case Command.Tick _ -> out.writeByte(7);
      case Command.Restrict restrict -> {
        out.writeByte(restrict.confirmsCards() ? 38 : 30)
            .writeNullable(restrict.child(), LedgerName::write);
        restrict.revision().write(out.writeBoolean(restrict.closed()));
      }
      case Command.CloseChild(var child, var revision) -> {
        child.write(out.writeByte(120));
        revision.write(out);
      }
      case Command.RequireTotals rule ->
          rule.revision().write(out.writeByte(45).writeBoolean(rule.required()));
      case Command.Widen widen ->
          out.writeByte(40).writeLong(widen.extraMillis()).writeLong(widen.leadMillis());
      case Command.SyncTime sync -> out.writeByte(41).writeVarint(sync.millis());
      case Protecting change -> change.write(out.writeByte(36));
      case Command.SealKey drawn -> drawn.key().write(out.writeByte(61));
      case Rebuilding step -> step.write(out.writeByte(62));
      case Clearing word -> word.write(out.writeByte(63));
      case CorporateAction word -> word.write(out.writeByte(110));
      case Command.Excused excused -> excused.child().write(out.writeByte(34));
      case Command.Restored restored when restored.wallMillis() == 0 ->
          out.writeByte(31).writeList(restored.forgotten(), Newcomer::write);
      case Command.Restored restored ->
          out.writeByte(39)
              .writeList(restored.forgotten(), Newcomer::write)
              .writeLong(restored.wallMillis());
      case Command.Unwitnessed answer -> answer.neighbour().write(out.writeByte(35));
      case Command.Unheard unheard -> unheard.neighbour().write(out.writeByte(33));
      case Command.Compared comparison -> comparison.write(out.writeByte(32));
    }
  }

  /** Each form has one more field than the last. */
  private static int formOf(Command.Instruct instruct) {
    if (instruct.afterRefusal() != 0) {
      return AFTER_REFUSAL;
    }
    return instruct.tag().isPresent() ? TAGGED : instruct.entropy() == 0 ? 2 : 8;
  }

  /** Throws {@link MalformedException} for anything but a valid command. */
  public static Command read(ByteReader in) {
    return in.read(from -> {
      int tag = from.readByte();
      return tag == IN_EPOCH ? readInEpoch(from) : decode(tag, from);
    });
  }

  private static Command readInEpoch(ByteReader in) {
    long epoch = in.readLong();
    if (decode(in.readByte(), in) instanceof Command.Request request) {
      return new Command.InEpoch(epoch, request);
    }
    throw new MalformedException("only a request has an epoch");
  }

  private static Command readClaim(
      boolean isCertain, @Nullable Secret ifPooled, int form, ByteReader in) {
    return switch (form) {
      case 2, 8, TAGGED, AFTER_REFUSAL ->
          new Command.Claim(readInstruct(form, in), isCertain, ifPooled);
      default -> throw new MalformedException("only an instruction is claimed");
    };
  }

  /** What a signature covers. It cannot be another, so no bytes make the decoder recurse deeply. */
  static Command readUnsigned(ByteReader in) {
    int tag = in.readByte();
    return tag == ACCESS ? AccessCodec.readUnsigned(in.readByte(), in) : decode(tag, in);
  }

  private static Command.Instruct readInstruct(int form, ByteReader in) {
    ClientId client = ClientId.read(in);
    Reference reference = Reference.read(in);
    int before = in.remaining();
    Order order = OrderCodec.read(in);
    // A move may be kept until it is approved, and must not keep its whole entry.
    LoggedOrder logged =
        order instanceof Order.Settle
            ? in.shareLast(before - in.remaining(), LoggedOrder::new)
            : LoggedOrder.NONE;
    return new Command.Instruct(
        client,
        reference,
        order,
        in.readNullable(Secret::read),
        form == 2 ? 0 : in.readLong(),
        form >= TAGGED ? Tag.read(in) : Tag.NONE,
        form == AFTER_REFUSAL ? in.readLong() : 0,
        logged);
  }

  private static Command decode(int tag, ByteReader in) {
    return switch (tag) {
      case 1 -> new Command.Open(AccountPath.read(in));
      case 2, 8, TAGGED, AFTER_REFUSAL -> readInstruct(tag, in);
      case CLAIM -> readClaim(in.readBoolean(), in.readNullable(Secret::read), in.readByte(), in);
      case 11 ->
          new Command.InOrder(in.readInt(), ClientId.read(in), in.readNullable(Reference::read));
      case 13 -> new Command.Invalid(ClientId.read(in), Reference.read(in));
      case 43 -> new Command.Stamp(ClientId.read(in), in.readString(), in.readLong());
      case 44 -> new Command.Provided(Premises.read(in), in.readInt(), in.readInt());
      case 47 -> new Command.TurnedAway(ClientId.read(in), in.readString(), in.readInt());
      case 48 -> new Command.UseUp(ClientId.read(in), in.readString());
      case 49 ->
          new Command.Watch(
              ClientId.read(in), in.readBoolean(), Revision.read(in), in.readVarint());
      case 3 -> ControlCodec.read(in);
      case ACCESS -> AccessCodec.read(in);
      case 4 -> new Command.ClearAlarms(Revision.read(in));
      case 5 ->
          new Command.Deliver(
              LedgerName.read(in), in.readLong(), MessageRun.readInPlace(in), in.readLong());
      case 6 -> new Command.LinkState(LedgerName.read(in), in.readBoolean());
      case 7 -> new Command.Tick();
      case 90 -> new Command.Publish(Bulletin.read(in), Revision.read(in));
      case 71 -> new Command.Levelling.Promise();
      case 72 -> new Command.Levelling.WentBack(LedgerName.read(in));
      case 70 -> Command.Stop.read(in);
      case 80 -> Approving.read(in);
      case 65 -> Carding.read(in);
      case 20 -> new Command.Admit(Newcomer.read(in));
      case 25 -> new Command.RaiseLimit(in.readEnum(Limit.values()), in.readInt());
      case 26 -> new Command.MemoryShare(in.readLong(), in.readLong());
      case 28 -> new Command.Shipped(in.readLong(), in.readLong(), in.readLong());
      case 29 -> new Command.Amended(in.readList(Command.Amended.Of::read), in.readBoolean());
      case 27 ->
          new Command.SetPause(
              Subtree.read(in),
              in.readNullable(from -> from.readEnum(PausePolicy.values())),
              Revision.read(in));
      case 91 ->
          new Command.SetPartials(
              Subtree.read(in), in.readNullable(ByteReader::readBoolean), Revision.read(in));
      case 30, 38 ->
          new Command.Restrict(
              in.readNullable(LedgerName::read), in.readBoolean(), Revision.read(in), tag == 38);
      case 120 -> new Command.CloseChild(LedgerName.read(in), Revision.read(in));
      case 31 -> new Command.Restored(in.readList(Newcomer::read));
      case 39 -> new Command.Restored(in.readList(Newcomer::read), in.readLong());
      case 40 -> new Command.Widen(in.readLong(), in.readLong());
      case 41 -> new Command.SyncTime(in.readVarint());
      case 36 -> Protecting.read(in);
      case 45 -> new Command.RequireTotals(in.readBoolean(), Revision.read(in));
      case 35 -> new Command.Unwitnessed(LedgerName.read(in));
      case 32 -> Command.Compared.read(in);
      case 61 -> new Command.SealKey(Secret.read(in));
      case 62 -> Rebuilding.read(in);
      case 63 -> Clearing.read(in);
      case 110 -> CorporateAction.read(in);
      case 34 -> new Command.Excused(LedgerName.read(in));
      case 33 -> new Command.Unheard(LedgerName.read(in));
      default -> throw new MalformedException("no such command: " + tag);
    };
  }
}
