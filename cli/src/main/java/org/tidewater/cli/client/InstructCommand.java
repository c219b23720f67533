package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.FileClient.Answer;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.Json;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "instruct",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Instructs one side of a trade, or every row of a CSV or sese.023 file.",
    footer = {
      "",
      "With --by-name, either side goes first and names the other as its --counterparty. For a FILE, that applies to every trade with no ticket.",
      "Otherwise the seller instructs first, and is given a ticket. The buyer then instructs with its own terms and that ticket."
    })
public sealed class InstructCommand extends SettlingCommand permits ClaimCommand {
  private static final Set<String> LEDGER_OPTIONS =
      Set.of("--ledger", "--dir", "--profile", "--replica", "--timeout", "--json", "--debug");

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "CSV or sese.023. Nothing is sent unless every row is well formed.")
  private @Nullable Path file;

  @Mixin private FileOptions options = new FileOptions();

  @Override
  public Integer call() throws IOException {
    if (!options.check) {
      return super.call();
    }
    checkOptions();
    Path path = requireNonNull(file);
    for (InstructionRow row : options.read(path, load(path))) {
      out().append(Json.MAPPER.writeValueAsString(row.columns())).append('\n');
    }
    out().flush();
    return CommandLine.ExitCode.OK;
  }

  @Override
  protected void checkOptions() {
    if (file == null) {
      refuseIdle("without a FILE", FileOptions.NAMES.toArray(String[]::new));
      return;
    }
    options.byName = Boolean.TRUE.equals(terms.value(InstructionField.BY_NAME));
    for (var option : commandLine().getParseResult().matchedOptions()) {
      String name = option.longestName();
      if (!LEDGER_OPTIONS.contains(name)
          && !FileOptions.NAMES.contains(name)
          && !name.equals("--by-name")
          && !name.equals(ClaimCommand.CERTAIN)) {
        refuseIdle("on a FILE, whose rows have their own terms", name);
      }
    }
    try {
      var _ = options.totals();
    } catch (ApiException e) {
      throw misuse(e.error().toString());
    }
    if (!options.check) {
      refuseIdle("without --check, since a ledger has the list", "--instruments");
    }
    if (options.check) {
      refuseIdle(
          "with --check, which asks no ledger",
          "--ledger",
          "--dir",
          "--profile",
          "--replica",
          "--timeout",
          "--dry-run",
          "--out");
    } else if (options.format() != FileReport.Format.JSON) {
      refuseIdle("with --out, whose name picks the format", "--json");
    }
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    if (file != null) {
      return upload(client, file);
    }
    if (terms.text(InstructionField.SIDE) == null) {
      throw misuse("give a FILE, or --side and the terms");
    }
    return settle(client, _ -> null);
  }

  @Override
  Set<InstructionField> ownFields() {
    return Set.of();
  }

  private byte[] load(Path path) throws IOException {
    byte[] bytes = InstructionFile.load(path);
    if (InstructionFile.isXml(bytes)) {
      options.conventions().onlyForCsv().forEach(name -> refuseIdle("on a sese.023", "--" + name));
    } else {
      refuseIdle("on a CSV file", "--ignore-elements");
    }
    return bytes;
  }

  private boolean upload(LedgerClient client, Path path) throws IOException {
    Path answerFile = options.out;
    byte[] bytes = load(path);
    if (answerFile != null) {
      refuseToReplace(answerFile, path);
      spareProfile(answerFile);
      requireWritable(answerFile);
    }
    Answer answer = send(client, path, bytes);
    try {
      show(answer, answerFile);
    } finally {
      note(summary(answer) + (answerFile == null ? "" : "; see " + answerFile));
    }
    return isSuccess(answer);
  }

  boolean isSuccess(Answer answer) {
    return answer.refused() + answer.inDoubt() + answer.ended() + answer.problems() == 0;
  }

  CompletableFuture<Answer> offer(FileClient files, byte[] file, Map<String, String> parameters) {
    return files.offer(file, parameters);
  }

  private void show(Answer answer, @Nullable Path answerFile) throws IOException {
    if (answerFile == null) {
      for (FileReport.Line line : Json.MAPPER.readValue(answer.bytes(), FileReport.class).rows()) {
        print(line, DocumentText.of(line));
      }
    } else {
      // Private, since whoever holds a ticket can take the other side of it.
      WholeFile.save(answerFile, out -> out.write(answer.bytes()));
    }
  }

  private String summary(Answer answer) {
    if (answer.problems() > 0) {
      return "the file is malformed, and nothing in it was carried out";
    }
    return (answer.accepted() - answer.ended())
        + (options.dryRun ? " would be accepted, " : " accepted, ")
        + (answer.ended() == 0 ? "" : answer.ended() + " sent before and ended unsettled, ")
        + (answer.notFound() == 0 ? "" : answer.notFound() + " with nothing to claim, ")
        + (answer.refused() - answer.notFound())
        + " refused"
        + (answer.inDoubt() == 0
            ? ""
            : ", " + answer.inDoubt() + " in doubt: send the same file again");
  }

  /** Asked first, because an error after the upload would read as if no row had been accepted. */
  private static void requireWritable(Path answerFile) throws IOException {
    try {
      if (!Files.isWritable(requireNonNull(WholeFile.targetOf(answerFile).getParent()))) {
        throw new IOException("cannot write " + answerFile);
      }
    } catch (IOException e) {
      throw new IOException(e.getMessage() + ", so nothing was sent", e);
    }
  }

  private Answer send(LedgerClient client, Path path, byte[] bytes) {
    try {
      return offer(client.files(), bytes, options.parameters()).join();
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error != null && error.code() == ErrorCode.MALFORMED_REQUEST) {
        // Throws with every problem, where the error has one.
        var _ =
            options.read(
                path,
                bytes,
                InstrumentFile.asList(client.rulebook().allInstruments().join().instruments()));
      } else if (error != null && error.isInDoubt()) {
        refuseIfNoLedgerWouldRead(path, bytes);
      }
      throw e;
    }
  }

  /** A quantity may be right by a list of instruments that cannot be had now. */
  private void refuseIfNoLedgerWouldRead(Path path, byte[] bytes) {
    try {
      var _ = options.read(path, bytes);
    } catch (FileException e) {
      if (e.problems().stream()
          .noneMatch(problem -> String.valueOf(problem.field()).startsWith("quantity"))) {
        throw e;
      }
    }
  }
}
