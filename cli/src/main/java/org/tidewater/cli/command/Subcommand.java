package org.tidewater.cli.command;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command, whose result is its exit code. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  protected final PrintWriter out() {
    return commandLine().getOut();
  }

  /** For what is not the result, so that the result can be piped. */
  protected final void note(String text) {
    out().flush();
    commandLine().getErr().println(text);
  }

  /** For the caller to throw. The command then exits with 2. */
  protected final ParameterException misuse(String message) {
    return new ParameterException(commandLine(), message);
  }

  protected final void require(boolean holds, String rule) {
    if (!holds) {
      throw misuse(rule);
    }
  }

  protected final void requireWithin(String option, long value, long least, long most) {
    require(
        value >= least && value <= most,
        option + " is from " + least + " to " + most + ", not " + value);
  }

  /** Whoever gives an option expects it to count. {@code when} ends the message. */
  protected final void refuseIdle(String when, String... options) {
    for (String option : options) {
      require(!isGiven(option), option + " has no effect " + when);
    }
  }

  protected final boolean isGiven(String option) {
    return commandLine().getParseResult().hasMatchedOption(option);
  }

  protected final CommandLine commandLine() {
    return requireNonNull(spec).commandLine();
  }

  /** One slip of the keyboard must not cost a command's own input. */
  protected final void refuseToReplace(Path output, Path input) throws IOException {
    if (Files.exists(output) && Files.exists(input) && Files.isSameFile(output, input)) {
      throw misuse(output + " would overwrite what this command reads; name another file");
    }
  }
}
