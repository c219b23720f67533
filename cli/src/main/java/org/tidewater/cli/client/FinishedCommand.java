package org.tidewater.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "finished",
    description = "Lists the finished instructions that are still kept, newest first.")
public final class FinishedCommand extends LedgerCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "An account or a group (default: all that you may see).")
  private @Nullable String account;

  @Mixin private PeriodOptions period = new PeriodOptions();
  @Mixin private Freshness freshness = new Freshness();

  @Override
  protected void checkOptions() {
    period.check(this::misuse);
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    read(
        client.history().finished(account, period.from, period.to, freshness.consistency()),
        state ->
            print(
                state,
                "%-24s  %-9s  %s  %s"
                    .formatted(
                        state.finishedAt(),
                        Json.name(state.status()),
                        state.client(),
                        state.reference())));
    if (!freshness.caveat().isBlank()) {
      note(freshness.caveat().strip());
    }
    return true;
  }

  static void read(CompletableFuture<InputStream> listing, Consumer<InstructionState> each)
      throws IOException {
    try (BufferedReader lines = new BufferedReader(new InputStreamReader(listing.join(), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        each.accept(Json.MAPPER.readValue(line, InstructionState.class));
      }
    }
  }
}
