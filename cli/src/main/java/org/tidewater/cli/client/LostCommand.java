package org.tidewater.cli.client;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Loss;
import org.tidewater.api.json.Waiting;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.files.instruct.LostRows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "lost",
    description = "After a loss, lists your instructions that were open, and ended as lost.",
    footer = {
      "",
      "The ledger does not know what you sent in the lost span. Take those requests from your own records."
    })
public final class LostCommand extends LedgerCommand {
  private static final List<String> HEADINGS = List.of("REFERENCE", "COUNTERPARTY", "TERMS");
  private static final int LOOK_UPS_AT_ONCE = 64;

  @Option(
      names = "--out",
      paramLabel = "CSV",
      description =
          "Writes them under new references. Keep the rows that you still want, and instruct the file.")
  private @Nullable Path out;

  @Option(
      names = "--client",
      paramLabel = "NAME",
      description = "Whose instructions to list (default: your own).")
  private @Nullable String owner;

  @Override
  protected void checkOptions() {
    if (out != null) {
      refuseIdle("with --out", "--json");
    }
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    WhoAmI me = client.credentials().whoAmI().join();
    String whose = requireNonNullElse(owner, me.client());
    require(me.clients().contains(whose), "--client is one of " + String.join(", ", me.clients()));
    Loss loss = me.loss();
    if (loss == null) {
      note(me.ledger() + " has never lost anything");
      return true;
    }
    // Counted first, so that one which ends meanwhile is not missed by both reads.
    long undecided = undecided(client, whose);
    List<InstructionState> lost = lost(client, whose, loss);
    if (out != null) {
      write(lost, loss, out);
    } else if (printsJson()) {
      lost.forEach(state -> print(state, ""));
    } else {
      print(lost, DocumentText.table(HEADINGS, lost.stream().map(LostCommand::row).toList(), 3));
    }
    note("This may lack what you sent " + loss.describeSpans() + ".");
    if (undecided > 0) {
      note(
          undecided
              + " more may have settled, and are still open. Claim them, and then run this again.");
    }
    // Asked last, since the ledger may have forgotten some while they were being listed.
    Loss after = client.credentials().whoAmI().join().loss();
    boolean isWhole = after != null && after.forgotten() == null;
    if (!isWhole) {
      note(
          "This is incomplete: %s no longer keeps all that the loss ended. Take what was open from your own records."
              .formatted(me.ledger()));
    }
    return undecided == 0 && isWhole;
  }

  private void write(List<InstructionState> lost, Loss loss, Path file) throws IOException {
    spareProfile(file);
    List<LostRows.Lost> rows = new ArrayList<>();
    for (InstructionState state : lost) {
      if (state.pool() != null && state.pool().size() != null) {
        note(
            state.reference() + " was a part of a pool; claim that, or send it anew under new ids");
      } else if (state.instruction() != null) {
        rows.add(LostRows.Lost.of(state, loss));
      } else {
        note(state.reference() + " is no trade or transfer, so enter it anew by itself");
      }
    }
    WholeFile.save(file, bytes -> LostRows.write(rows, bytes));
    note(rows.size() + " lost; see " + file);
  }

  /** Suspense fails a fresh read. The replica has just proved that it is up to date, in whoami. */
  private static List<InstructionState> lost(LedgerClient client, String whose, Loss loss)
      throws IOException {
    List<InstructionState> lost = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    FinishedCommand.read(
        client.history().finished(null, null, null, Consistency.AS_IT_STANDS),
        state -> {
          // Newest first, and a claim can still settle one that was lost.
          if (state.client().equals(whose) && seen.add(state.reference()) && state.wasLost()) {
            lost.add(state);
          }
        });
    // What an earlier loss ended, and was instructed anew, must not come back beside its successor.
    lost.removeIf(state ->
        LostRows.isFromEarlierLoss(state, loss) && seen.contains(LostRows.anew(state.reference())));
    // Only a look-up says whether an amendment has settled.
    return lost.reversed().stream()
        .gather(Gatherers.windowFixed(LOOK_UPS_AT_ONCE))
        .flatMap(some -> some.stream().map(state -> lookUp(client, state)).toList().stream())
        .map(CompletableFuture::join)
        .filter(state -> state.wasLost())
        .toList();
  }

  private static CompletableFuture<InstructionState> lookUp(
      LedgerClient client, InstructionState state) {
    return client.desk().of(state.client()).lookUp(state.reference(), Consistency.AS_IT_STANDS);
  }

  private static long undecided(LedgerClient client, String whose) throws IOException {
    return client
        .snapshots()
        .instructions(
            new InstructionFilter(Set.of(), null, null, null, whose), Consistency.AS_IT_STANDS)
        .instructions()
        .stream()
        .map(InstructionState::waiting)
        .filter(waiting -> waiting != null && waiting.cause() == Waiting.Cause.REBUILD)
        .count();
  }

  private static List<String> row(InstructionState state) {
    InstructionRequest terms = state.instruction();
    return terms == null
        ? List.of(state.reference(), "", "a move, an issue or a redemption")
        : List.of(
            state.reference(),
            requireNonNullElse(terms.counterparty(), ""),
            DocumentText.legs(state.parts() == null ? terms : state.parts().anew(terms))
                + (state.parts() == null ? "" : " (the rest, after parts)")
                + (state.settledOtherwise() == null ? "" : " (an amendment of it has settled)"));
  }
}
