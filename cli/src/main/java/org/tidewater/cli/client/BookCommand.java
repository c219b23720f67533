package org.tidewater.cli.client;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads part of the books. */
abstract class BookCommand extends LedgerCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "An account, a group or @child (default: all that you may see).")
  @Nullable String account;

  @Option(names = "--asset", paramLabel = "CODE", description = "Only this ISIN or currency.")
  private @Nullable String asset;

  @Option(
      names = "--tree",
      paramLabel = "securities|cash",
      description = "Only this tree's assets.")
  private @Nullable Tree tree;

  @Mixin private Freshness freshness = new Freshness();

  final BalanceRequest request() {
    BalanceRequest fresh =
        BalanceRequest.TOTALS.withAccount(account).withAsset(asset).withTree(tree);
    return freshness.asItStands ? fresh.asItStands() : fresh;
  }

  final String caveat() {
    return freshness.caveat();
  }
}
