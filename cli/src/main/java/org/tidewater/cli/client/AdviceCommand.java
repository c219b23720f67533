package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Wire;
import org.tidewater.files.iso.Writer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "advice",
    description = "Prints statuses and confirmations in ISO 20022, as sese.024 and sese.025.")
public final class AdviceCommand extends LedgerCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "REFERENCE",
      description = "The instruction whose status is wanted, as a sese.024.")
  private @Nullable String reference;

  @Option(
      names = "--confirmation",
      description =
          "Its sese.025 instead, once it has settled. A block has one for each account, and a trade in parts one for each part so far.")
  private boolean confirmation;

  @Option(
      names = "--after",
      paramLabel = "EVENT",
      description = "In place of REFERENCE: a message for each later outcome, up to 10,000.")
  private @Nullable Long after;

  @Mixin Freshness freshness = new Freshness();

  @Override
  protected void checkOptions() {
    refuseIdle("on ISO 20022 messages", "--json");
    if (confirmation) {
      refuseIdle("on outcomes, which never change", "--as-it-stands");
    }
  }

  @Override
  protected boolean run(LedgerClient client) {
    FileClient files = client.files();
    if (reference != null && after == null) {
      out()
          .print(
              (confirmation
                      ? files.confirmation(reference)
                      : files.advice(reference, freshness.consistency()))
                  .join()
                  .text());
      if (freshness.asItStands) {
        note(freshness.caveat().strip());
      }
    } else if (after != null && reference == null && !confirmation) {
      printOutcomes(files, after);
    } else {
      throw misuse("give either a REFERENCE, or --after (0 for all outcomes)");
    }
    return true;
  }

  /** A page of large blocks ends early, so it may take several. */
  private void printOutcomes(FileClient files, long start) {
    List<String> whole = new ArrayList<>();
    long last = start;
    boolean more = true;
    while (more && last - start < Wire.MAX_PAGE_SIZE) {
      FileClient.Answer page =
          files
              .advices(last, (int) (Wire.MAX_PAGE_SIZE - (last - start)), freshness.consistency())
              .join();
      whole.addAll(Writer.messagesOf(page.text()));
      last = Long.parseLong(requireNonNull(page.next()));
      more = !page.isLast();
    }
    out().print(Writer.many(whole));
    note(
        (more
                ? "More are waiting. "
                : freshness.asItStands
                    ? "That is all that this ledger has heard of. "
                    : "That is all so far. ")
            + "For later outcomes, give --after "
            + last);
  }
}
