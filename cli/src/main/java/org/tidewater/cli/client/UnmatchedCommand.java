package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Matching;
import org.tidewater.files.instruct.Worksheets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "unmatched",
    description = "Lists your trades by name that have not matched, and the terms that differ.")
public final class UnmatchedCommand extends LedgerCommand {
  private static final List<String> HEADINGS =
      List.of("REFERENCE", "COUNTERPARTY", "TERMS", "DIFFERENCES");

  @Option(
      names = "--out",
      paramLabel = "CSV",
      description =
          "Writes them as amendments. Keep the rows that you correct, and instruct the file.")
  private @Nullable Path out;

  @Mixin Freshness freshness = new Freshness();

  /** Only the caller's own, since a file can amend no other client's. */
  @Override
  protected boolean run(LedgerClient client) throws IOException {
    String own = client.credentials().whoAmI().join().client();
    InstructionPage page =
        client
            .snapshots()
            .instructions(
                new InstructionFilter(Set.of(), null, null, null, own, Matching.UNMATCHED),
                freshness.consistency());
    List<InstructionState> all = page.instructions();
    if (out == null) {
      print(
          page,
          DocumentText.table(
                  HEADINGS, all.stream().map(UnmatchedCommand::row).toList(), HEADINGS.size())
              + freshness.caveat());
    } else {
      refuseIdle("with --out", "--json");
      spareProfile(out);
      WholeFile.save(out, bytes -> Worksheets.writeUnmatched(all, bytes));
      note(all.size() + " unmatched; see " + out + freshness.caveat());
    }
    return true;
  }

  private static List<String> row(InstructionState state) {
    InstructionRequest terms = requireNonNull(state.instruction());
    return List.of(
        state.reference(),
        requireNonNull(terms.counterparty()),
        DocumentText.legs(terms),
        state.nearMiss() == null
            ? "nothing that you may see comes near it"
            : state.nearMiss().text());
  }
}
