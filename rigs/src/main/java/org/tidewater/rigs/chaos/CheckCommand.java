package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.harness.check.Checker;
import org.tidewater.harness.check.Verdict;
import org.tidewater.harness.history.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Judges a history again, with no network. */
@Command(name = "check", description = "Checks a history that chaos recorded against each promise.")
@SuppressWarnings("NullAway.Init")
public final class CheckCommand extends Subcommand {

  @Parameters(paramLabel = "HISTORY", description = "A history file, or the --out folder of a run.")
  Path history;

  @Override
  public Integer call() throws IOException {
    Path file = Files.isDirectory(history) ? new RunFolder(history).history() : history;
    return report(Checker.judge(History.read(file)), out());
  }

  static int report(Verdict verdict, PrintWriter out) {
    verdict.lines().forEach(out::println);
    return verdict.passed() ? 0 : 1;
  }
}
