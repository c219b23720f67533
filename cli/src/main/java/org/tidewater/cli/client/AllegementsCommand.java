package org.tidewater.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.Wire;
import org.tidewater.files.instruct.Worksheets;
import org.tidewater.files.iso.Writer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "allegements",
    description =
        "Lists the trades that counterparties have instructed by name, and you have not matched.")
public final class AllegementsCommand extends LedgerCommand {
  private static final List<String> HEADINGS =
      List.of("ID", "COUNTERPARTY", "YOU WOULD", "DATE", "DEADLINE", "");

  @Option(
      names = "--out",
      paramLabel = "CSV",
      description =
          "Writes them as instructions. Give each that you accept its account, and instruct the file.")
  private @Nullable Path out;

  @Option(names = "--iso", description = "Prints them in ISO 20022, as sese.028.")
  private boolean iso;

  @Override
  protected void checkOptions() {
    if (iso) {
      refuseIdle("with --iso", "--json", "--out");
    }
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    if (iso) {
      printMessages(client.files());
      return true;
    }
    List<Allegement> all = new ArrayList<>();
    String cursor = null;
    do {
      Allegement.Page page = client.desk().allegements(cursor, Wire.DEFAULT_PAGE_SIZE).join();
      all.addAll(page.allegements());
      cursor = page.next();
    } while (cursor != null);
    if (out == null) {
      print(
          new Allegement.Page(all, null),
          DocumentText.table(
              HEADINGS, all.stream().map(AllegementsCommand::row).toList(), HEADINGS.size()));
    } else {
      refuseIdle("with --out", "--json");
      spareProfile(out);
      WholeFile.save(out, bytes -> Worksheets.writeAllegements(all, bytes));
      note(all.size() + " alleged; see " + out);
    }
    return true;
  }

  private void printMessages(FileClient files) {
    List<String> messages = new ArrayList<>();
    String cursor = null;
    do {
      FileClient.Answer page = files.allegements(cursor).join();
      messages.addAll(Writer.messagesOf(page.text()));
      cursor = page.next();
    } while (cursor != null);
    out().print(Writer.many(messages));
  }

  private static List<String> row(Allegement one) {
    return List.of(
        one.id(),
        one.counterparty(),
        DocumentText.legs(one.acceptance(one.id(), null)),
        Objects.toString(one.settlementDate(), ""),
        Objects.toString(one.deadline(), "the cut-off"),
        one.warning());
  }
}
