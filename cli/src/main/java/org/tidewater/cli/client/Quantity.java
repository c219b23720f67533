package org.tidewater.cli.client;

import picocli.CommandLine.Option;

/** The options that name an amount of one asset. */
final class Quantity {
  @Option(
      names = "--asset",
      required = true,
      paramLabel = "CODE",
      description = "An ISIN or a currency.")
  String asset = "";

  @Option(
      names = "--amount",
      required = true,
      paramLabel = "DECIMAL",
      description = "Shares, or an amount of the currency.")
  String amount = "";
}
