package org.tidewater.cli.oversight;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Approval;
import org.tidewater.cli.client.DocumentText;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.files.csv.Cells;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "approvals", description = "Lists what waits for a second person.")
public final class ApprovalsCommand extends LedgerCommand {
  private static final List<String> HEADINGS = List.of("ID", "MAKER", "REFERENCE", "WHAT");
  static final List<String> COLUMNS = List.of("id", "maker", "reference", "what");
  static final CsvTable TABLE = CsvTable.of(COLUMNS.toArray(String[]::new));

  @Option(
      names = "--out",
      paramLabel = "CSV",
      description =
          "Writes them for 'approve --file' or 'reject --file'. Delete the rows that you do not mean, and change nothing else.")
  private @Nullable Path out;

  /** In the order in which they can be approved. */
  static List<Approval> waiting(LedgerClient client) {
    List<Approval> all = new ArrayList<>();
    String cursor = null;
    do {
      Approval.Page page = client.approvals().waiting(cursor).join();
      all.addAll(page.approvals());
      cursor = page.next();
    } while (cursor != null);
    return all;
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    List<Approval> all = waiting(client);
    if (out == null) {
      print(
          new Approval.Page(all, null),
          DocumentText.table(
              Stream.concat(Stream.of(HEADINGS), all.stream().map(ApprovalsCommand::row)).toList(),
              HEADINGS.size()));
    } else {
      refuseIdle("with --out", "--json");
      spareProfile(out);
      CsvOutput.write(out, TABLE, all, one -> row(one).stream().<Object>map(Cells::text).toList());
      note(all.size() + " waiting; see " + out);
    }
    return true;
  }

  static List<String> row(Approval one) {
    return List.of(one.id(), one.maker(), Objects.toString(one.reference(), ""), one.text());
  }
}
