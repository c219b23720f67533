package org.tidewater.cli.client;

import java.util.concurrent.CompletableFuture;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import picocli.CommandLine.Command;

@Command(
    name = "redeem",
    sortOptions = false,
    description = "At a root, as its operator: destroys securities or cash.")
public final class RedeemCommand extends SupplyCommand {
  @Override
  CompletableFuture<Receipt> send(LedgerClient client, SupplyRequest request) {
    return client.redeem(request);
  }
}
