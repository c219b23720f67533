package org.tidewater.cli.client;

import java.util.EnumSet;
import java.util.Set;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Takes the other side of an allegement, on its terms.")
public final class AcceptCommand extends SettlingCommand {
  @Parameters(paramLabel = "ALLEGEMENT", description = "Its id, as 'allegements' lists it.")
  private String id = "";

  @Override
  protected boolean run(LedgerClient client) {
    InstructionState earlier = earlier(client);
    InstructionRequest sent = earlier == null ? null : earlier.instruction();
    InstructionRequest theirs =
        sent != null && id.equals(sent.allegement())
            ? sent
            : find(client).acceptance(reference(), null);
    require(
        theirs.isin() != null
            || terms.text(InstructionField.SECURITIES_ACCOUNT) == null
            || terms.text(InstructionField.CASH_ACCOUNT) == null,
        "a payment has one account, so give only one of --account and --cash-account");
    InstructionRequest request = inItsOnlyAccount(terms.over(theirs));
    return follow(client, report(client.instructAfresh(() -> request)));
  }

  /** A payment has no securities, so there {@code --account} is the cash account. */
  private static InstructionRequest inItsOnlyAccount(InstructionRequest request) {
    return request.isin() == null && request.securitiesAccount() != null
        ? request
            .with(InstructionField.CASH_ACCOUNT, request.securitiesAccount())
            .with(InstructionField.SECURITIES_ACCOUNT, null)
        : request;
  }

  private Allegement find(LedgerClient client) {
    return client
        .desk()
        .allegement(id)
        .join()
        .orElseThrow(() ->
            new ApiException(
                ErrorCode.UNKNOWN_ALLEGEMENT,
                "allegement",
                "no allegement has this id; it may have been matched or withdrawn"));
  }

  @Override
  String usualReference() {
    return Allegement.usualReference(id);
  }

  @Override
  Set<InstructionField> ownFields() {
    return EnumSet.complementOf(
        EnumSet.of(
            InstructionField.SECURITIES_ACCOUNT,
            InstructionField.CASH_ACCOUNT,
            InstructionField.SECURITIES_ALLOCATIONS,
            InstructionField.CASH_ALLOCATIONS,
            InstructionField.PRIORITY,
            InstructionField.HOLD));
  }
}
