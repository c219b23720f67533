package org.tidewater.cli.client;

import org.tidewater.api.json.Consistency;
import picocli.CommandLine.Option;

/** The option that gives up a read's proof of freshness. */
public final class Freshness {
  @Option(
      names = "--as-it-stands",
      description = "Reads the ledger's books as they are, without proving them fresh.")
  boolean asItStands;

  public Consistency consistency() {
    return asItStands ? Consistency.AS_IT_STANDS : Consistency.FRESH;
  }

  public String caveat() {
    return asItStands ? "\nThese are the books as they stand, and may be behind." : "";
  }
}
