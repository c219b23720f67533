package org.tidewater.cli.client;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Receipt;
import picocli.CommandLine.Option;

/** A command that starts one instruction under a reference. */
abstract class InstructingCommand extends LedgerCommand {
  /** Where shared options stand in the help. */
  static final int AFTER_TERMS = 50;

  @Option(
      names = "--reference",
      order = AFTER_TERMS,
      paramLabel = "TEXT",
      description =
          "Your name for it, which makes running the command again safe (default: a new one).")
  private @Nullable String reference;

  final String reference() {
    if (reference == null) {
      reference = usualReference();
    }
    return reference;
  }

  String usualReference() {
    return commandLine().getCommandName() + "-" + UUID.randomUUID();
  }

  /** Prints the receipt. If the outcome is unknown, says how to find out. */
  final Receipt report(CompletableFuture<Receipt> sent) {
    try {
      Receipt receipt = sent.join();
      print(receipt, DocumentText.of(receipt));
      return receipt;
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error != null && error.code() == ErrorCode.UNKNOWN_OUTCOME) {
        noteDoubt();
      } else if (error != null && error.code() == ErrorCode.AWAITING_APPROVAL) {
        note(
            "To learn the result, run this again with --reference "
                + reference()
                + ". Under any other reference it is a second request.");
      }
      throw e;
    }
  }

  final void noteDoubt() {
    note("Look it up, or send it again, under the reference " + reference());
  }
}
