package org.tidewater.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Json;
import org.tidewater.files.instruct.InstructionFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    description = {
      "Instructs, cancels, holds, releases and queries in ISO 20022, and prints the answers.",
      "Exits 0 if no request was rejected or denied."
    })
public final class SendCommand extends LedgerCommand {
  @Parameters(
      paramLabel = "FILE",
      description = "sese.023, sese.020, sese.021 and sese.030 messages.")
  private Path file = Path.of("");

  @Option(names = "--by-name", description = "Matches each sese.023 that has no ticket by name.")
  private boolean byName;

  @Option(
      names = "--ignore-elements",
      split = ",",
      paramLabel = "NAME",
      description = "Elements in a wrapper, or terms agreed elsewhere, as for 'instruct'.")
  private List<String> ignored = new ArrayList<>();

  @Mixin Freshness freshness = new Freshness();

  @Override
  protected void checkOptions() {
    refuseIdle("on ISO 20022 messages", "--json");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    Map<String, String> options = new HashMap<>();
    options.put("consistency", Json.name(freshness.consistency()));
    options.put("by_name", String.valueOf(byName));
    if (!ignored.isEmpty()) {
      options.put("ignore_elements", String.join(",", ignored));
    }
    FileClient.Answer answer =
        client.files().sendMessages(InstructionFile.load(file), options).join();
    out().print(answer.text());
    note(
        answer.problems() > 0
            ? "an instruction is malformed, and nothing in this file was carried out"
            : answer.accepted()
                + " accepted, "
                + answer.refused()
                + " refused"
                + freshness.caveat());
    return answer.refused() + answer.problems() == 0;
  }
}
