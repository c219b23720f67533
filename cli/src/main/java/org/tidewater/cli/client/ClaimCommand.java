package org.tidewater.cli.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.FileClient.Answer;
import org.tidewater.api.json.Wire;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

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
  static final String CERTAIN = "--certain";

  @Option(
      names = CERTAIN,
      order = AFTER_TERMS,
      description =
          "Your word that no other instruction settled under the same ticket or common id, as when you were told that these had settled.")
  private boolean isCertain;

  @Override
  boolean isCertain() {
    return isCertain;
  }

  @Override
  boolean claims() {
    return true;
  }

  @Override
  CompletableFuture<Answer> offer(FileClient files, byte[] file, Map<String, String> parameters) {
    Map<String, String> all = new HashMap<>(parameters);
    if (isCertain) {
      all.put(Wire.CERTAIN, "true");
    }
    return files.claim(file, all);
  }

  /** An old file has rows that never settled, and they are no failure of the claim. */
  @Override
  boolean isSuccess(Answer answer) {
    return answer.refused() + answer.inDoubt() == answer.notFound();
  }
}
