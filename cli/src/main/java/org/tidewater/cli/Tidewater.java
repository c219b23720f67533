package org.tidewater.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.tidewater.cli.release.Version;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The entry point. A command fails by throwing: the user sees the exception's message on one line,
 * and its stack only with {@code --debug}.
 */
@Command(
    name = "tidewater",
    description = "Settles securities against cash, atomically, across independent ledgers.",
    versionProvider = Version.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = {"", "Each command has its own --help. To begin, run 'tidewater demo'."})
public final class Tidewater {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(
      names = "--debug",
      scope = ScopeType.INHERIT,
      description = "Prints the stack trace of an error.")
  boolean debug;

  @Option(names = "--version", versionHelp = true, description = "Shows the version.")
  boolean version;

  private Tidewater() {}

  public static void main(String[] arguments) {
    if (!"UTF-8".equals(System.getProperty("native.encoding"))
        && String.join("", arguments).indexOf('\ufffd') >= 0) {
      System.err.println("tidewater: this locale cannot decode an argument; set LC_ALL=C.UTF-8");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    CommandLine cli = commandLine();
    int exitCode = cli.execute(arguments);
    cli.getOut().flush();
    // The stream swallows its errors, so a statement cut short by a full disk would look whole.
    if (exitCode == CommandLine.ExitCode.OK && System.out.checkError()) {
      System.err.println("tidewater: could not write all of its output");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /** The whole CLI, ready to execute. */
  public static CommandLine commandLine() {
    Tidewater root = new Tidewater();
    return Commands.addTo(new CommandLine(root))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((misuse, arguments) -> reportMisuse(misuse))
        .setExecutionExceptionHandler((error, command, parsed) -> root.report(error, command));
  }

  private static int reportMisuse(ParameterException misuse) {
    CommandLine command = misuse.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().println(name + ": " + misuse.getMessage());
    UnmatchedArgumentException.printSuggestions(misuse, command.getErr());
    command.getErr().println("Try '" + name + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  private int report(Exception error, CommandLine command) {
    if (debug) {
      error.printStackTrace(command.getErr());
    }
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + describe(error));
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static String describe(Throwable error) {
    Throwable cause = error.getCause();
    boolean wrapper =
        error instanceof UncheckedIOException
            || error instanceof CompletionException
            || error instanceof ExecutionException;
    if (wrapper && cause != null) {
      return describe(cause);
    }
    String message = error.getMessage();
    return switch (error) {
      case NoSuchFileException missing -> missing.getFile() + ": no such file or folder";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case NotDirectoryException file -> file.getFile() + ": not a folder";
      case FileAlreadyExistsException existing -> existing.getFile() + ": already exists";
      case IOException _ when message != null -> message;
      default ->
          message == null || error instanceof NullPointerException
              ? error + " (--debug shows where)"
              : message;
    };
  }
}
