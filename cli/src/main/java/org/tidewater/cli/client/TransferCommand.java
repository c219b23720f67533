package org.tidewater.cli.client;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.protocol.value.Tree;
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

  @Option(
      names = "--claim",
      order = AFTER_TERMS,
      description = "After a loss: only takes the leg that this transfer had settled, if any.")
  private boolean claims;

  @Mixin private Quantity quantity = new Quantity();

  @Override
  protected boolean run(LedgerClient client) {
    String account = to == null ? from : to;
    if (account == null || (to != null && from != null)) {
      throw misuse(
          "give --to as the receiver, or --from as the payer; between two accounts of one ledger, use move");
    }
    boolean isCash =
        Fields.required("asset", quantity.asset, AssetCodes::parse).tree() == Tree.CASH;
    // Only the ledger knows an ISIN's decimals, so the amount goes as it was typed.
    return settle(
        client,
        field ->
            switch (field) {
              case SIDE ->
                  to == null ? InstructionRequest.Side.DELIVER : InstructionRequest.Side.RECEIVE;
              case ISIN -> isCash ? null : quantity.asset;
              case QUANTITY -> isCash ? null : quantity.amount;
              case SECURITIES_ACCOUNT -> isCash ? null : account;
              case CURRENCY -> isCash ? quantity.asset : null;
              case AMOUNT -> isCash ? quantity.amount : null;
              case CASH_ACCOUNT -> isCash ? account : null;
              default -> null;
            });
  }

  @Override
  boolean claims() {
    return claims;
  }

  @Override
  Set<InstructionField> ownFields() {
    Set<InstructionField> sideAndLegs =
        EnumSet.range(InstructionField.SIDE, InstructionField.CASH_ALLOCATIONS);
    sideAndLegs.remove(InstructionField.DEADLINE);
    return sideAndLegs;
  }
}
