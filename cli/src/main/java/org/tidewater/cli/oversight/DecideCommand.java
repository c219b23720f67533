package org.tidewater.cli.oversight;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ItemResult;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.files.csv.Cells;
import org.tidewater.files.csv.CsvRow;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives one word on some of what {@code approvals} lists. */
public abstract class DecideCommand extends LedgerCommand {
  @Command(name = "approve", description = "Approves what another person has asked for.")
  public static final class Approve extends DecideCommand {
    public Approve() {
      super(true);
    }
  }

  @Command(
      name = "reject",
      description = "Rejects it, or withdraws your own. An instruction is cancelled.")
  public static final class Reject extends DecideCommand {
    public Reject() {
      super(false);
    }
  }

  private static final Pattern FIGURES = Pattern.compile("[0-9][0-9.,:/Ee+-]*");

  private final boolean approves;

  @Parameters(paramLabel = "ID", description = "As 'approvals' lists it.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "CSV",
      description = "Every row of a file from 'approvals --out'.")
  private @Nullable Path file;

  private DecideCommand(boolean approves) {
    this.approves = approves;
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    require(ids.isEmpty() != (file == null), "give either ids or --file");
    List<String> chosen = new ArrayList<>(ids);
    List<Approval> waiting = ApprovalsCommand.waiting(client);
    Map<String, Integer> places = new HashMap<>();
    for (int place = 0; place < waiting.size(); place++) {
      places.put(Approval.termsIn(waiting.get(place).id()), place);
    }
    if (file != null) {
      ApprovalsCommand.TABLE.read(
          file,
          row -> {
            Integer place = places.get(Approval.termsIn(row.text("id")));
            checkUnmarked(row, place == null ? null : waiting.get(place));
            chosen.add(row.text("id"));
          });
    }
    chosen.sort(Comparator.comparing(id -> places.getOrDefault(Approval.termsIn(id), -1)));
    // Each run is a new try, so it need not be stopped as a copy of one that was refused.
    chosen.replaceAll(id -> {
      Integer place = places.get(Approval.termsIn(id));
      return place == null ? id : waiting.get(place).id();
    });
    List<ItemResult<Done>> results =
        client
            .approvals()
            .decide(chosen.stream().map(id -> new Approval.Decision(id, approves)).toList())
            .join();
    for (int i = 0; i < chosen.size(); i++) {
      print(
          results.get(i),
          chosen.get(i)
              + "  "
              + Objects.toString(results.get(i).error(), approves ? "approved" : "rejected"));
    }
    return results.stream().allMatch(result -> result.error() == null);
  }

  /** A mark or a correction means something that this command would not do. */
  private static void checkUnmarked(CsvRow row, @Nullable Approval listed) {
    String advice =
        "; every row of the file is decided as it was listed, so delete the rows that you do not mean, and change nothing else";
    if (row.hasOtherText()) {
      throw row.problem("", "has a cell outside the columns that 'approvals --out' wrote" + advice);
    }
    if (listed == null) {
      return;
    }
    List<String> cells = ApprovalsCommand.row(listed);
    for (int at = 0; at < cells.size(); at++) {
      String column = ApprovalsCommand.COLUMNS.get(at);
      if (!isAsSaved(row.text(column), cells.get(at).strip())) {
        throw row.problem(column, "differs from what is waiting" + advice);
      }
    }
  }

  /** A spreadsheet respells what looks like a number or a date. */
  private static boolean isAsSaved(String cell, String written) {
    return cell.equals(written)
        || cell.equals(Cells.text(written))
        || (FIGURES.matcher(written).matches() && FIGURES.matcher(cell).matches());
  }
}
