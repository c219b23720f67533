package org.tidewater.cli.client;

import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.protocol.value.Asset;
import org.tidewater.server.translate.Fields;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "transfer",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Instructs one side of a payment, or of a delivery free of payment.",
    footer = {
      "",
      "The receiver goes first, with --to, and is given a ticket. The payer then uses --from and that ticket."
    })
public final class TransferCommand extends SettlingCommand {
  @Option(names = "--to", paramLabel = "ACCOUNT", description = "Receives into this account.")
  private @Nullable String to;

  @Option(names = "--from", paramLabel = "ACCOUNT", description = "Pays from this account.")
  private @Nullable String from;

  @Mixin private Quantity quantity = new Quantity();

  @Override
  protected boolean run(LedgerClient client) {
    String account = to == null ? from : to;
    if (account == null || (to != null && from != null)) {
      throw misuse(
          "give --to as the receiver, or --from as the payer; between two accounts of one ledger, use move");
    }
    Asset asset = Fields.required("asset", quantity.asset, AssetCodes::parse);
    long units =
        Fields.required("amount", quantity.amount, text -> Decimals.parse(asset, text)).units();
    // Only its side and its leg are used.
    InstructionRequest leg =
        (to == null
                ? InstructionRequest.deliver(reference(), Instant.EPOCH)
                : InstructionRequest.receive(reference(), Instant.EPOCH))
            .leg(asset, units, account)
            .build();
    return settle(client, field -> field.of(leg));
  }

  @Override
  Set<InstructionField> ownFields() {
    Set<InstructionField> sideAndLegs =
        EnumSet.range(InstructionField.SIDE, InstructionField.CASH_ALLOCATIONS);
    sideAndLegs.remove(InstructionField.DEADLINE);
    return sideAndLegs;
  }
}
