package org.tidewater.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.files.instruct.InstructionFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    description = {
      "Cancels, holds, releases, prioritises and queries in ISO 20022, and prints the answers.",
      "Exits 0 if no request was rejected or denied."
    })
public final class SendCommand extends LedgerCommand {
  @Parameters(paramLabel = "FILE", description = "sese.020, sese.021 and sese.030 messages.")
  private Path file = Path.of("");

  @Mixin Freshness freshness = new Freshness();

  @Override
  protected void checkOptions() {
    refuseIdle("on ISO 20022 messages", "--json");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    FileClient.Answer answer =
        client.files().sendMessages(InstructionFile.load(file), freshness.consistency()).join();
    out().print(answer.text());
    note(answer.accepted() + " accepted, " + answer.refused() + " refused" + freshness.caveat());
    return answer.refused() == 0;
  }
}
