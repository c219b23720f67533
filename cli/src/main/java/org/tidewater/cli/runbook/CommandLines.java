package org.tidewater.cli.runbook;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.layout.NetworkFolder;

/**
 * Spells commands that reach a ledger as its operator has just done.
 *
 * @param folder the operator's, or null if the ledger was named by {@code profile}
 */
public record CommandLines(String ledger, @Nullable Path folder, @Nullable Path profile) {
  private static final Pattern PLAIN = Pattern.compile("[\\w@%+=:,./-]+");

  /** {@code options} are as the shell is to read them. */
  String at(String command, String... options) {
    String target =
        profile != null ? "--profile " + word(profile) : "--ledger " + ledger + folderOption();
    return line(command, target, options);
  }

  /** For a command that needs the operator's folder. */
  String inFolder(String command, String... options) {
    return line(command, "--ledger " + ledger + folderOption(), options);
  }

  String up() {
    return "tidewater up" + folderOption();
  }

  private String folderOption() {
    if (folder == null) {
      return " --dir FOLDER";
    }
    return folder.equals(Path.of(NetworkFolder.DEFAULT)) ? "" : " --dir " + word(folder);
  }

  private static String line(String command, String target, String... options) {
    return ("tidewater " + command + " " + target + " " + String.join(" ", options)).strip();
  }

  /** As one word of a shell's. */
  static String word(Object value) {
    String text = value.toString();
    return PLAIN.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
