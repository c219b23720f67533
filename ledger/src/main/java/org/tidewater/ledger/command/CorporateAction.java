package org.tidewater.ledger.command;

import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** An operator's word on a corporate action. Sending one again changes nothing. */
public sealed interface CorporateAction extends Command.Request {
  int TRIED = 6;

  ActionId id();

  /** At the depository. {@code payingLedger} is its child that buys this action's vouchers. */
  record Announce(ActionTerms terms, LedgerName payingLedger) implements CorporateAction {
    @Override
    public ActionId id() {
      return terms.id();
    }
  }

  /** At the depository, until it has begun to pay. */
  record Withdraw(ActionId id) implements CorporateAction {}

  /** At the depository: pay at the payment time, if the proceeds come to so many minor units. */
  record Pay(ActionId id, long total) implements CorporateAction {}

  /** At a ledger whose payout is held: this account held so much at the record time. */
  record Correct(ActionId id, AccountPath account, Amount position, Revision revision)
      implements CorporateAction {}

  /** At a ledger whose payout is held: the positions are right as they stand at this revision. */
  record Confirm(ActionId id, Revision revision) implements CorporateAction {}

  /**
   * Stands for a word that a replica could not read by the books, so that its refusal is
   * remembered.
   *
   * @param field {@link Field#ACTION} for a payment or a correction of an unknown action, or else
   *     an announcement's date on which that edition of the calendar is closed
   */
  record Unread(ActionId id, Field field, long calendarEdition) implements CorporateAction {}

  /**
   * One of those, from a sender whose refusals are remembered, so that no late copy acts after one.
   *
   * @param afterRefusal as in {@link Command.Instruct}
   */
  record Tried(ClientId client, long afterRefusal, CorporateAction word)
      implements CorporateAction {
    public Tried {
      if (word instanceof Tried) {
        throw new IllegalArgumentException("a request has one sender");
      }
    }

    @Override
    public ActionId id() {
      return word.id();
    }
  }

  /** What is asked, whoever has sent it. */
  default CorporateAction word() {
    return this;
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Tried(var client, long afterRefusal, var word) -> {
        client.write(out.writeByte(TRIED));
        word.write(out.writeLong(afterRefusal));
      }
      case Announce(var terms, var payingLedger) -> {
        terms.write(out.writeByte(1));
        payingLedger.write(out);
      }
      case Withdraw(var id) -> id.write(out.writeByte(2));
      case Pay(var id, long total) -> {
        id.write(out.writeByte(3));
        out.writeLong(total);
      }
      case Correct(var id, var account, var position, var revision) -> {
        id.write(out.writeByte(4));
        account.write(out);
        position.write(out);
        revision.write(out);
      }
      case Confirm(var id, var revision) -> {
        id.write(out.writeByte(5));
        revision.write(out);
      }
      case Unread(var id, var field, long calendarEdition) -> {
        id.write(out.writeByte(7));
        out.writeEnum(field).writeLong(calendarEdition);
      }
    }
  }

  static CorporateAction read(ByteReader in) {
    int tag = in.readByte();
    return tag == TRIED
        ? new Tried(ClientId.read(in), in.readLong(), read(in.readByte(), in))
        : read(tag, in);
  }

  private static CorporateAction read(int tag, ByteReader in) {
    return switch (tag) {
      case 1 -> new Announce(ActionTerms.read(in), LedgerName.read(in));
      case 2 -> new Withdraw(ActionId.read(in));
      case 3 -> new Pay(ActionId.read(in), in.readLong());
      case 4 ->
          new Correct(ActionId.read(in), AccountPath.read(in), Amount.read(in), Revision.read(in));
      case 5 -> new Confirm(ActionId.read(in), Revision.read(in));
      case 7 -> new Unread(ActionId.read(in), in.readEnum(Field.values()), in.readLong());
      default -> throw new MalformedException("no such word on a corporate action");
    };
  }
}
