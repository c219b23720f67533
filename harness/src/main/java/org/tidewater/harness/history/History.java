package org.tidewater.harness.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.harness.history.HistoryEntry.Start;
import tools.jackson.core.JacksonException;

/** A recorded run. Its file is gzipped JSON, one {@link HistoryEntry} a line. */
public record History(Start start, List<HistoryEntry> entries) {
  public static final int VERSION = 1;
  public static final String FILE_NAME = "history.jsonl.gz";

  /** The read that every replica must answer once the network has drained. */
  public static final BalanceRequest WHOLE_LEDGER = BalanceRequest.TOTALS.withLevels(5);

  /** Whether a replica has drained: it holds no open instruction, claim, lock or match. */
  public static boolean isQuiet(LedgerStatus status) {
    LedgerStatus.Work work = status.work();
    return work.openInstructions() + work.expects() + work.locks() + work.matching() == 0;
  }

  public static History read(Path file) throws IOException {
    List<HistoryEntry> entries = new ArrayList<>();
    try (InputStream bytes = Files.newInputStream(file);
        BufferedReader lines =
            new BufferedReader(new InputStreamReader(new GZIPInputStream(bytes), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        entries.add(Json.MAPPER.readValue(line, HistoryEntry.class));
        if (!(entries.getFirst() instanceof Start start) || start.version() != VERSION) {
          break;
        }
      }
    } catch (JacksonException | ZipException | EOFException e) {
      throw new IOException(
          file + " is not a whole gzipped history: cannot read line " + (entries.size() + 1), e);
    }
    if (entries.isEmpty()
        || !(entries.getFirst() instanceof Start start)
        || start.version() != VERSION) {
      throw new IOException(file + " does not start as a history of version " + VERSION);
    }
    return new History(start, entries);
  }

  /** The entries of one type, in the order recorded. */
  public <T extends HistoryEntry> List<T> all(Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
