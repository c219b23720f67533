package org.tidewater.ledger.archive;

import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/** What every copy of a request has in common, and so what its refusal is remembered under. */
public record Subject(int kind, String owner, String text) {
  public static Subject reference(ClientId client, Reference reference) {
    return new Subject(1, client.value(), reference.composed());
  }

  /**
   * Each later version is answered apart from its instruction, whose reference is in use anyway.
   */
  public static Subject of(Command.Instruct request) {
    int amendment = request.order().amendment();
    int reallocation = request.order().reallocation();
    if (amendment == 0 && reallocation == 0) {
      return reference(request.client(), request.reference());
    }
    String version = amendment + (reallocation == 0 ? "" : "." + reallocation);
    return new Subject(
        9, request.client().value(), version + "\n" + request.reference().composed());
  }

  /** Its reference on its settlement date. Null unless it could be taken after that date. */
  public static @Nullable Subject date(Command.Instruct request) {
    return request.order() instanceof Order.Settle order && order.isRecycled()
        ? new Subject(
            12,
            request.client().value(),
            order.date().epochDay() + "\n" + request.reference().composed())
        : null;
  }

  /** One version of an instruction by name. A later use of the reference has another deadline. */
  public static Subject version(ClientId client, Reference reference, Order.Settle order) {
    return new Subject(
        21,
        client.value(),
        order.amendment() + " " + order.utcDeadline().epochMillis() + "\n" + reference.composed());
  }

  /** One client's controls of another's instruction. */
  public static Subject controlBy(ClientId sender, Control control) {
    return new Subject(
        2, sender.value(), control.client().value() + "\n" + control.reference().composed());
  }

  public static Subject issue(Access.Issue issue) {
    Grant grant = issue.grant();
    return new Subject(
        3,
        grant.name().value(),
        String.join(
            "\n",
            issue.clientGiven() ? grant.client().value() : "",
            grant.rights().name(),
            grant.subtree().top() == null ? "" : grant.subtree().top().value(),
            issue.tokenGiven() ? grant.tokenSha256() : ""));
  }

  /**
   * An issue that was given a token. A restore revokes them all, and each may be asked for anew.
   */
  public static Subject drawing(Access.Issue issue, long restoredMillis) {
    Subject asked = issue(issue);
    return new Subject(asked.kind, asked.owner, asked.text + "\n" + restoredMillis);
  }

  /** One that does not say which credential of that name it means. */
  public static Subject revocation(CredentialName name) {
    return new Subject(5, "", name.value());
  }

  public static Subject revocationOfCards(ClientId sender, PartyName name) {
    return new Subject(31, sender.value(), name.key());
  }

  public static Subject card(ClientId sender, Card card) {
    ByteWriter out = new ByteWriter();
    card.write(out);
    return new Subject(
        41, sender.value(), HexFormat.of().formatHex(Sha256.newDigest().digest(out.toArray())));
  }

  /** Every word that such a {@link CorporateAction.Unread} may have stood for. */
  public static Subject unread(CorporateAction.Tried tried, boolean isAnnouncement) {
    return new Subject(isAnnouncement ? 63 : 64, tried.client().value(), tried.id().toString());
  }

  public static Subject of(CorporateAction.Tried tried) {
    if (tried.word() instanceof CorporateAction.Unread unread) {
      return unread(tried, unread.field() != Field.ACTION);
    }
    ByteWriter out = new ByteWriter();
    tried.word().write(out);
    return new Subject(62, tried.client().value(), HexFormat.of().formatHex(out.toArray()));
  }

  /** As in {@link Command.TurnedAway}. */
  public static Subject screened(ClientId sender, String digest) {
    return new Subject(42, sender.value(), digest);
  }

  /** A reference as that of a pool's part. It has a note, and no refusals. */
  public static Subject part(ClientId client, Reference reference) {
    return new Subject(43, client.value(), reference.composed());
  }

  /** It has a note, and no refusals. */
  public static Subject opening(AccountPath account, Asset asset) {
    return new Subject(81, account.value(), asset.code());
  }

  /** One client's market claims on an action are numbered from 0. Each is a note. */
  public static Subject marketClaim(ClientId client, ActionTerms action, long number) {
    return new Subject(71, client.value(), keyOf(action) + number);
  }

  /** Its note is the number of that trade's market claim. */
  public static Subject claimOfTrade(
      ClientId client, ActionTerms action, Reference reference, long event) {
    return new Subject(72, client.value(), keyOf(action) + event + "\n" + reference.composed());
  }

  private static String keyOf(ActionTerms action) {
    return action.id() + "\n" + issueOf(action) + "\n";
  }

  /**
   * Tells actions with one id apart, roughly in the order of their days. A record time can move
   * until it has come, and only an action with an ex-date has claims by then.
   */
  public static long issueOf(ActionTerms action) {
    int pays =
        Objects.hash(
            action.security().packed(),
            action.currency().packed(),
            action.numerator(),
            action.denominator());
    return action.exDay() == 0
        ? action.recordMillis()
        : action.exDay() * SettlementDate.DAY_MILLIS
            + Math.floorMod(pays, SettlementDate.DAY_MILLIS);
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
