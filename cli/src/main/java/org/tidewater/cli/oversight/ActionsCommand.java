package org.tidewater.cli.oversight;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "actions", description = "Writes who did what, and when, as CSV.")
public final class ActionsCommand extends LedgerCommand {
  private final Map<String, String> asked = new HashMap<>();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Writes this file, only if the list arrives whole.")
  private @Nullable Path file;

  @Parameters(
      arity = "0..1",
      paramLabel = "SUBJECT",
      description = "Only to this reference, credential, account or counterparty.")
  void subject(String text) {
    asked.put("subject", text);
  }

  @Option(names = "--actor", paramLabel = "NAME", description = "Only by this credential.")
  void actor(String name) {
    asked.put("actor", name);
  }

  @Option(
      names = "--client",
      paramLabel = "NAME",
      description = "Only to this client's instructions.")
  void client(String name) {
    asked.put("client", name);
  }

  @Option(
      names = "--from",
      paramLabel = "WHEN",
      description = "A UTC date, or a time with an offset (default: all that is kept).")
  void from(String when) {
    asked.put("from", when);
  }

  @Option(
      names = "--to",
      paramLabel = "WHEN",
      description = "The last date, or the first time after the period (default: now).")
  void to(String when) {
    asked.put("to", when);
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    asked.put("format", isGiven("--json") ? "json" : "csv");
    download(() -> client.history().actions(asked), file);
    return true;
  }
}
