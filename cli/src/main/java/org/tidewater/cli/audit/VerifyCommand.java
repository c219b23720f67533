package org.tidewater.cli.audit;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.Json;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.audit.ChainHead;
import org.tidewater.ledger.audit.Findings;
import org.tidewater.ledger.audit.Findings.Check;
import org.tidewater.ledger.audit.Heading;
import org.tidewater.ledger.audit.ParentStatement;
import org.tidewater.ledger.audit.Reconciliation;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.server.statement.ActionWriter;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;

@Command(
    name = "verify",
    description =
        "Checks an export's chain, balances and secrets, and reconciles it with parents' statements.")
final class VerifyCommand extends Subcommand {

  @Parameters(paramLabel = "FILE", description = "From 'audit export'.")
  private Path file = Path.of("");

  @Option(
      names = "--parent",
      paramLabel = "STATEMENT",
      description = "A parent's JSON statement of this ledger's omnibus. Give one for each parent.")
  private List<Path> statements = new ArrayList<>();

  @Option(
      names = "--head",
      paramLabel = "HEAD",
      description = "The head that an earlier audit printed. The chain must pass through it.")
  private List<String> heads = new ArrayList<>();

  @Option(
      names = "--actions",
      paramLabel = "CSV",
      description = "If the export verifies, writes its record of who did what.")
  private @Nullable Path actions;

  private final List<String> reconciled = new ArrayList<>();
  private final Set<LedgerName> unreconciled = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    List<ChainHead> known = heads.stream().map(ChainHead::parse).toList();
    try (ExportFile export = new ExportFile(file)) {
      Auditor auditor = new Auditor(export, known);
      auditor.heading().parents().forEach(parent -> unreconciled.add(parent.name()));
      for (Path statement : statements) {
        reconcile(auditor, statement);
      }
      if (actions != null && auditor.findings().failed().isEmpty()) {
        refuseToReplace(actions, file);
        WholeFile.save(actions, bytes -> ActionWriter.writeCsv(auditor::forEachAction, bytes));
      }
      report(auditor, out());
      return auditor.findings().failed().isEmpty()
          ? CommandLine.ExitCode.OK
          : CommandLine.ExitCode.SOFTWARE;
    } catch (MalformedException e) {
      throw new IOException("cannot verify " + file + ": " + e.getMessage(), e);
    }
  }

  private void reconcile(Auditor auditor, Path path) throws IOException {
    try (StatementFile source = new StatementFile(path)) {
      ParentStatement statement = source.read();
      Reconciliation result = auditor.reconcile(statement);
      String limit = statement.asset() == null ? "" : " in " + statement.asset() + " only";
      String rest =
          result.uncovered() == 0
              ? ""
              : " (" + result.uncovered() + " more lie outside its period)";
      reconciled.add(
          result.compared() + " settlements" + limit + " with " + statement.parent() + rest);
      if (result.isComplete()) {
        unreconciled.remove(statement.parent());
      }
    } catch (JacksonException | IllegalArgumentException e) {
      String reason =
          e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage();
      throw new IOException(path + " is not a whole statement in JSON: " + reason, e);
    }
  }

  private void report(Auditor auditor, PrintWriter out) {
    Heading heading = auditor.heading();
    Findings findings = auditor.findings();
    out.printf(
        "%s: %d postings, from %s to %s%n",
        heading.ledger(),
        auditor.postings(),
        heading.isWhole() ? "its beginning" : Instant.ofEpochMilli(heading.start().fromMillis()),
        Instant.ofEpochMilli(heading.takenMillis()));
    for (Check check : Check.values()) {
      long faults = findings.count(check);
      String verdict =
          faults > 0 ? "FAILED" : check == Check.PARENT && statements.isEmpty() ? "-" : "ok";
      out.printf(
          "%-13s %-7s%s%n",
          Json.name(check), verdict, faults > 0 ? faults + " found" : extent(check, auditor));
      findings.firstFaults(check).forEach(fault -> out.println("    " + fault));
    }
    auditor
        .inSuspense()
        .forEach((asset, units) ->
            out.printf(
                "%d units of %s have been paid, but are still in some account: see 'tidewater suspense list'.%n",
                units, asset));
    if (!heading.isSealed()) {
      out.println("An export of 0.1 has no seal, so the name and times above are not checked.");
    }
    String caveat =
        unreconciled.isEmpty()
            ? ""
            : ", but not "
                + (statements.isEmpty() ? "" : "wholly ")
                + "reconciled with "
                + String.join(" or ", unreconciled.stream().map(LedgerName::value).toList());
    out.println(
        findings.failed().isEmpty()
            ? "VERIFIED"
                + (auditor.inSuspense().isEmpty() ? "" : " with debits in suspense")
                + caveat
            : "FAILED");
    out.flush();
  }

  private String extent(Check check, Auditor auditor) {
    return switch (check) {
      case CHAIN -> "head " + auditor.heading().head();
      case BALANCES -> auditor.balances() + " recomputed";
      case CONSERVATION -> "postings inside the ledger net to nothing";
      case SECRETS -> auditor.secrets() + " open their hashes";
      case PARENT ->
          auditor.heading().parents().isEmpty()
              ? "the export is a root's, with no parent"
              : reconciled.isEmpty() ? "no statement given" : String.join("; ", reconciled);
    };
  }
}
