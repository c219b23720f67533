package org.tidewater.ledger.intake;

import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;

/** Issues and revokes credentials, unless the request may be a late copy of one with an answer. */
public final class AccessChanges {
  private static final Result.Refused WHICH =
      new Result.Refused(Refusal.WHICH_CREDENTIAL, Field.ISSUED_AT);

  private static final Result.Refused DRAWN =
      new Result.Refused(Refusal.TOKEN_DRAWN_BEFORE, Field.TOKEN_SHA256);

  private final Credentials credentials;
  private final PastRefusals refusals;

  public AccessChanges(Credentials credentials, PastRefusals refusals) {
    this.credentials = credentials;
    this.refusals = refusals;
  }

  Result issue(Access.Issue request) {
    Subject subject = Subject.issue(request);
    Result.Refused earlier = refusals.binding(subject);
    if (earlier != null) {
      return earlier.again();
    }
    Subject drawing = Subject.drawing(request, credentials.restoredMillis());
    if (!request.tokenGiven() && refusals.binding(drawing) != null) {
      refusals.keep(subject, DRAWN);
      return DRAWN;
    }
    Result result =
        !request.clientGiven() && credentials.awaitingReplacement(request.grant()) != null
            ? new Result.Refused(Refusal.AWAITS_REPLACEMENT, Field.CLIENT)
            : credentials.issue(request.grant());
    if (result instanceof Result.Refused refused) {
      refusals.keep(subject, refused);
    } else if (!request.tokenGiven()) {
      refusals.keep(drawing, DRAWN);
    }
    return result;
  }

  /** A name alone revokes only the first time that it is sent. */
  Result revoke(Access.Revoke request) {
    if (request.issuedMillis() == Access.Revoke.WHICHEVER) {
      Subject subject = Subject.revocation(request.name());
      Credentials.Issued issued = credentials.find(request.name());
      if (issued != null && !issued.isRevoked() && refusals.binding(subject) != null) {
        return WHICH;
      }
      refusals.keep(subject, WHICH);
    }
    return credentials.revoke(request);
  }
}
