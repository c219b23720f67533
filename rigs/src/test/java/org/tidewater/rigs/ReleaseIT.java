package org.tidewater.rigs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import picocli.CommandLine.Command;

/** Follows the install runbook outside the checkout, with the jars that this build has made. */
class ReleaseIT {
  /** Up to any heading's anchor. One with a scheme leads out of the archive. */
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]+)");

  private static final Pattern JOURNAL_PAGE = Pattern.compile("`(journal/[^`]*)` in the sources");
  private static final Pattern COPIED = Pattern.compile("/(shaded|thirdparty)/");

  @Test
  void theArchiveRunsTheDemoAndTheTutorialOnItsOwn(@TempDir Path temporary) throws IOException {
    Path folder = Files.createDirectory(temporary.resolve("a folder"));
    Manual runbook = Manual.read("docs/operate/install.md");
    try (Terminal terminal = new Terminal(folder)) {
      Files.writeString(
          folder.resolve("tidewater"),
          "#!/bin/sh\nexec \"$JAVA_HOME/bin/java\" -jar %s \"$@\"\n"
              .formatted(Terminal.quoted(Manual.CHECKOUT.resolve("cli/target/tidewater.jar"))));

      terminal.follow(runbook);

      Path release = Path.of(terminal.type("pwd").strip());
      assertThat(release.resolve("docs/operate/install.md")).isRegularFile();
      assertThat(brokenLinks(release)).isEmpty();
      assertThat(release.resolve("journal")).doesNotExist();
      assertThat(journalPagesNamedIn(release))
          .allSatisfy(page -> assertThat(Manual.CHECKOUT.resolve(page)).exists());
      assertThat(packagesWithNoNotice(release)).isEmpty();
      assertThat(release.resolve("README.md")).content().doesNotContain("mvn ", ".ci/");
      String version = release.getFileName().toString().replaceFirst("tidewater-", "");
      assertThat(release.resolve("docs/integrate/api.md"))
          .content()
          .contains("<version>" + version + "<");
      for (String file : List.of("tidewater.pom", "tidewater-api.jar", "tidewater-protocol.jar")) {
        assertThat(
                release.resolve(
                    file.replaceFirst(
                        "(.*)\\.", "maven/org/tidewater/$1/" + version + "/$1-" + version + ".")))
            .isNotEmptyFile();
      }
      assertThat(release.resolve("systemd/tidewater-keeper@.service"))
          .content()
          .contains("tidewater keeper --config");
      assertThat(release.resolve("systemd/tidewater@.service"))
          .content()
          .contains("/bin/tidewater node --config");
      assertThat(terminal.type("ln -s \"$PWD/bin/tidewater\" ../linked && ../linked --version"))
          .isEqualTo(release.getFileName().toString().replaceFirst("-", " ") + "\n");
      assertThat(terminal.type("./tidewater --version >/dev/full || echo \"exit $?\""))
          .contains("could not write", "exit 1");
      assertThat(terminal.type("./tidewater package again || echo \"exit $?\""))
          .contains("in a checkout", "exit 1");
      for (String locale : List.of("LC_ALL=C", "LC_ALL=xx_XX.UTF-8", "LC_ALL= LC_TIME=xx_XX")) {
        assertThat(terminal.type(locale + " bin/tidewater instruct --check 売り-1 || true"))
            .contains("売り-1: no such file");
      }
      assertThat(
              terminal.type(
                  "LC_ALL=C \"$JAVA_HOME/bin/java\" -jar lib/tidewater.jar lookup 売り-1 || echo \"exit $?\""))
          .contains("cannot decode", "exit 2");
      followTheTutorial(terminal, release);
      checkTheRigsAreApart(terminal, release);
    }
  }

  private static void followTheTutorial(Terminal terminal, Path release) throws IOException {
    List<Manual.Step> steps =
        Manual.read(release.resolve("docs/start/tutorial.md").toString()).steps();
    try {
      terminal.follow(new Manual(steps.subList(0, steps.size() - 1)));
      // The jar leaves out a part of the library that writes these.
      assertThat(terminal.type("call alder metrics")).contains("tidewater_replica_leader");
      terminal.follow(new Manual(List.of(steps.getLast())));
    } finally {
      Tidewater.commandLine().execute("down", "--dir", release.resolve(".tidewater").toString());
    }
  }

  private static void checkTheRigsAreApart(Terminal terminal, Path release) throws IOException {
    try (JarFile node = new JarFile(release.resolve("lib/tidewater.jar").toFile())) {
      assertThat(node.stream().map(JarEntry::getName))
          .contains("org/tidewater/server/node/NodeMain.class")
          .noneMatch(name -> name.matches("org/tidewater/(harness|simulator|rigs)/.*"));
    }
    for (Class<?> type : new RigCommands().commands()) {
      String name = type.getAnnotation(Command.class).name();
      assertThat(terminal.type("bin/tidewater --debug " + name + " --help"))
          .contains("Usage: tidewater " + name);
    }
    assertThat(terminal.type("bin/tidewater --help")).contains("  provision ", "  bench ");
    terminal.type("bin/tidewater simulate --seeds 1");

    Files.delete(release.resolve("lib/tidewater-rigs.jar"));
    assertThat(terminal.type("bin/tidewater --help"))
        .contains("  provision ")
        .doesNotContain("  bench ");
    assertThat(terminal.type("bin/tidewater bench || echo \"exit $?\""))
        .contains("tidewater-rigs.jar, which is missing", "exit 1");
  }

  private static List<String> journalPagesNamedIn(Path release) throws IOException {
    List<String> named = new ArrayList<>();
    try (Stream<Path> files = Files.walk(release)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        JOURNAL_PAGE.matcher(Files.readString(page)).results().forEach(m -> named.add(m.group(1)));
      }
    }
    return named;
  }

  /** The notice's table gives each library's packages. */
  private static Set<String> packagesWithNoNotice(Path release) throws IOException {
    List<String> noticed = new ArrayList<>(List.of("org/tidewater/", "META-INF/"));
    Pattern.compile("`([\\w.]+)` \\|")
        .matcher(Files.readString(release.resolve("NOTICE.md")))
        .results()
        .forEach(name -> noticed.add(name.group(1).replace('.', '/') + "/"));
    Set<String> others = new TreeSet<>();
    for (String name : List.of("lib/tidewater.jar", "lib/tidewater-rigs.jar")) {
      try (JarFile jar = new JarFile(release.resolve(name).toFile())) {
        jar.stream()
            .map(JarEntry::getName)
            .filter(entry -> entry.endsWith(".class"))
            .filter(entry -> noticed.stream().noneMatch(prefix -> covers(prefix, entry)))
            .forEach(entry -> others.add(entry.substring(0, entry.lastIndexOf('/') + 1)));
      }
    }
    return others;
  }

  /** A library that another has copied into its own packages needs a notice of its own. */
  private static boolean covers(String prefix, String entry) {
    return entry.startsWith(prefix)
        && (prefix.equals("META-INF/") || !COPIED.matcher(entry).find(prefix.length() - 1));
  }

  private static List<String> brokenLinks(Path release) throws IOException {
    List<String> broken = new ArrayList<>();
    try (Stream<Path> files = Files.walk(release)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        RELATIVE_LINK
            .matcher(Files.readString(page))
            .results()
            .map(link -> link.group(1))
            .filter(target -> !Files.exists(page.resolveSibling(target)))
            .forEach(target -> broken.add(release.relativize(page) + " -> " + target));
      }
    }
    return broken;
  }
}
