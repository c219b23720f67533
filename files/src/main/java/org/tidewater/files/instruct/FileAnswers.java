package org.tidewater.files.instruct;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.FileReport.Line;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Parts;
import org.tidewater.api.json.Waiting;
import org.tidewater.api.text.Times;
import org.tidewater.files.csv.Cells;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.Sese024;
import org.tidewater.files.iso.Writer;
import org.tidewater.protocol.value.Ticket;

/** One verdict for each instruction of a file, in the file's order. */
public record FileAnswers(boolean dryRun, Instant now, List<RowVerdict> all) {
  /** The terms are those that the other party must repeat. No account is among them. */
  private static final List<String> CSV_COLUMNS =
      List.of(
          "row",
          "reference",
          "result",
          "status",
          "isin",
          "quantity",
          "amount",
          "currency",
          "deadline",
          "ticket",
          "error_code",
          "error_field",
          "error_message");

  /** Only in the answer to a file that has a trade by name. */
  private static final List<String> MATCHING_COLUMNS = List.of("matching", "matched_amount");

  /** Only if some row has gone in parts. */
  private static final List<String> PART_COLUMNS =
      List.of("settled_quantity", "remaining_quantity");

  public int accepted() {
    return all.size() - count(RowVerdict.Refused.class::isInstance);
  }

  /** How many of the accepted rows are repeats of an instruction that will never settle. */
  public int ended() {
    return count(verdict ->
        verdict instanceof RowVerdict.Accepted accepted
            && accepted.state().status().isFinal()
            && accepted.state().status() != InstructionStatus.SETTLED);
  }

  public int refused() {
    return all.size() - accepted() - inDoubt();
  }

  /** How many of the refused rows have had no answer, and are to be sent again. */
  public int putOff() {
    return count(verdict -> verdict instanceof RowVerdict.Refused row && row.error().retry())
        - inDoubt();
  }

  /** How many of the refused rows are claims that found nothing. */
  public int notFound() {
    return count(verdict ->
        verdict instanceof RowVerdict.Refused row && row.error().code() == ErrorCode.NOT_FOUND);
  }

  public int inDoubt() {
    return count(verdict -> verdict instanceof RowVerdict.Refused row && row.error().isInDoubt());
  }

  private int count(Predicate<RowVerdict> which) {
    return (int) all.stream().filter(which).count();
  }

  public void write(FileReport.Format format, OutputStream bytes, Market market) {
    switch (format) {
      case JSON ->
          Json.MAPPER.writeValue(
              bytes,
              new FileReport(
                  dryRun,
                  accepted(),
                  refused(),
                  inDoubt(),
                  inDoubt() == 0 ? null : FileReport.doubt(inDoubt()),
                  all.stream().map(FileAnswers::line).toList()));
      case CSV -> writeCsv(bytes);
      case SESE024 -> Writer.many(bytes, out -> advise(out, market));
    }
  }

  public void advise(Writer out, Market market) {
    all.forEach(verdict -> advise(out, verdict, market));
  }

  private void writeCsv(OutputStream bytes) {
    try (CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes)) {
      List<String> titles = new ArrayList<>(CSV_COLUMNS);
      if (all.stream().anyMatch(verdict -> verdict.row().instruction().goesByName())) {
        titles.addAll(MATCHING_COLUMNS);
      }
      int usual = titles.size();
      boolean hasParts = all.stream().anyMatch(verdict -> line(verdict).parts() != null);
      if (hasParts) {
        titles.addAll(PART_COLUMNS);
      }
      if (all.stream().anyMatch(FileAnswers::awaitsApproval)) {
        titles.add("awaits_approval");
      }
      out.writeRecord(titles);
      for (RowVerdict verdict : all) {
        InstructionRequest terms = terms(verdict);
        Line line = line(verdict);
        ApiError error = line.error();
        List<@Nullable String> cells =
            new ArrayList<>(
                Arrays.asList(
                        String.valueOf(line.row()),
                        Cells.text(line.reference()),
                        result(verdict),
                        line.status() == null ? null : Json.name(line.status()),
                        terms.isin(),
                        terms.quantity(),
                        terms.amount(),
                        terms.currency(),
                        deadline(terms, line.ticket()),
                        line.ticket(),
                        error == null ? null : Json.name(error.code()),
                        error == null ? null : error.field(),
                        error == null ? null : error.message(),
                        line.matching() == null ? null : Json.name(line.matching()),
                        verdict instanceof RowVerdict.Accepted accepted
                            ? accepted.state().matchedAmount()
                            : null)
                    .subList(0, usual));
        if (hasParts) {
          cells.addAll(quantities(line, terms.quantity()));
        }
        cells.add(awaitsApproval(verdict) ? "true" : null);
        out.writeRecord(cells.subList(0, titles.size()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What has settled and what has not. Whole trades have them too, so that the columns add up. */
  private static List<String> quantities(Line line, @Nullable String whole) {
    Parts parts = line.parts();
    if (parts != null) {
      return List.of(parts.settledQuantity(), parts.remainingQuantity());
    } else if (whole == null
        || line.status() == null
        || line.status() == InstructionStatus.IRREGULAR) {
      return List.of("", "");
    }
    return line.status() == InstructionStatus.SETTLED ? List.of(whole, "0") : List.of("0", whole);
  }

  private static boolean awaitsApproval(RowVerdict verdict) {
    if (verdict instanceof RowVerdict.Acceptable acceptable) {
      return acceptable.needsApproval();
    }
    Waiting waiting =
        verdict instanceof RowVerdict.Accepted accepted ? accepted.state().waiting() : null;
    return waiting != null
        && waiting.cause() == Waiting.Cause.APPROVAL
        && waiting.rejected() == null;
  }

  /** The status is that of the instruction as it is now, so the terms beside it must be too. */
  private static InstructionRequest terms(RowVerdict verdict) {
    InstructionRequest now =
        verdict instanceof RowVerdict.Accepted accepted ? accepted.state().instruction() : null;
    return now != null && now.amendment() != null ? now : verdict.row().instruction();
  }

  /** A ticket with a time has one though its issuer stated none, and the other side may need it. */
  private static @Nullable String deadline(InstructionRequest terms, @Nullable String issued) {
    if (issued == null || terms.deadline() != null) {
      return terms.deadline();
    }
    Ticket ticket = Ticket.parse(issued);
    return ticket.date().isDayThatEndsAt(ticket.deadline().epochMillis())
        ? null
        : Times.format(ticket.deadline());
  }

  private static String result(RowVerdict verdict) {
    return switch (verdict) {
      case RowVerdict.Accepted accepted -> accepted.created() ? "accepted" : "sent_before";
      case RowVerdict.Acceptable _ -> "acceptable";
      case RowVerdict.Refused refused -> refused.error().retry() ? "send_again" : "refused";
    };
  }

  private static Line line(RowVerdict verdict) {
    long row = verdict.row().number();
    String reference = verdict.row().instruction().reference();
    return switch (verdict) {
      case RowVerdict.Accepted(_, var state, var created) ->
          new Line(
              row,
              reference,
              state.status(),
              created,
              state.ticket(),
              null,
              state.matching(),
              state.parts());
      case RowVerdict.Acceptable _ -> new Line(row, reference, null, true, null, null, null, null);
      case RowVerdict.Refused(_, var error) ->
          new Line(row, reference, null, false, null, error, null, null);
    };
  }

  private void advise(Writer out, RowVerdict verdict, Market market) {
    String reference = verdict.row().instruction().reference();
    switch (verdict) {
      case RowVerdict.Accepted accepted ->
          accepted.state().ofEachPart().forEach(one -> Sese024.write(out, one, now, market));
      case RowVerdict.Acceptable _ -> Sese024.writeChecked(out, reference);
      case RowVerdict.Refused refused -> Sese024.writeRefused(out, reference, refused.error());
    }
  }
}
