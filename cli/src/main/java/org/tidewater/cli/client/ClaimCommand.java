package org.tidewater.cli.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.FileClient.Answer;
import picocli.CommandLine.Command;

@Command(
    name = "claim",
    sortOptions = false,
    abbreviateSynopsis = true,
    description =
        "After a loss, gives old instructions the legs that had settled. It starts nothing.",
    footer = {
      "",
      "Give it the FILE or the terms that 'instruct' was given, unchanged. For a transfer, see also 'transfer --claim'.",
      "Claim first what you were told had settled, and then what had no outcome. Never claim what had ended unsettled.",
      "If some of the first still wait for a neighbour, go on with all that shares no ticket or common id with them."
    })
public final class ClaimCommand extends InstructCommand {
  @Override
  boolean claims() {
    return true;
  }

  @Override
  CompletableFuture<Answer> offer(FileClient files, byte[] file, Map<String, String> parameters) {
    return files.claim(file, parameters);
  }

  /** An old file has rows that never settled, and they are no failure of the claim. */
  @Override
  boolean isSuccess(Answer answer) {
    return answer.refused() + answer.inDoubt() == answer.notFound();
  }
}
