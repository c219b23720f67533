package org.tidewater.simulator.planted;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * One patch of the folder {@code planted}.
 *
 * @param promise the name of the one that the bug must be seen to break
 * @param aim the words that narrow a seed to where it shows
 * @param files the sources that it changes
 */
record PlantedBug(Path patch, String name, String promise, String aim, List<String> files) {
  /** The patch cannot be used as it stands. */
  static final class Stale extends Exception {
    Stale(String why) {
      super(why);
    }
  }

  static PlantedBug read(Path patch) throws IOException {
    List<String> lines = Files.readAllLines(patch);
    return new PlantedBug(
        patch,
        patch.getFileName().toString().replace(".patch", ""),
        String.join(" ", after("Promise:", lines)),
        String.join(" ", after("Aim:", lines)),
        after("+++ b/", lines));
  }

  /** Patches a copy of the sources in an empty folder, and returns the folder of their classes. */
  Path compile(Path folder) throws IOException, InterruptedException, Stale {
    Path classes = folder.resolve("classes");
    // As Maven compiles them, so that a class with no change comes out the same.
    List<String> options = new ArrayList<>(List.of("-g", "-parameters", "-nowarn", "-proc:none"));
    options.addAll(List.of("-d", classes.toString()));
    for (String file : files) {
      if (!Files.exists(Path.of(file))) {
        throw new Stale(file + " is gone");
      }
      Path copy = folder.resolve(file);
      Files.createDirectories(copy.getParent());
      options.add(Files.copy(Path.of(file), copy).toString());
    }
    Process patching =
        new ProcessBuilder("patch", "--force", "--fuzz=0", "--strip=1", "--directory=" + folder)
            .redirectInput(patch.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (patching.waitFor() != 0) {
      throw new Stale("the patch no longer fits the code");
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String[] arguments = options.toArray(String[]::new);
    if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments) != 0) {
      String first = errors.toString(StandardCharsets.UTF_8).lines().findFirst().orElse("");
      throw new Stale("it does not compile: " + first.substring(first.lastIndexOf('/') + 1));
    }
    return classes;
  }

  private static List<String> after(String start, List<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith(start))
        .map(line -> line.substring(start.length()).strip())
        .toList();
  }
}
