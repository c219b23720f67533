package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** What a newcomer is told before anything is written, and what is then on its disk. */
class JoinCommandTest {
  private static final String HOSTS = "a.example,b.example,c.example";
  private static final Ladder SLOW = new Ladder(300, 1_500, 1_000, 1_000, 10_000);

  @TempDir Path folder;

  @BeforeEach
  void introduceParents() throws IOException {
    introduce("harbor", "custodian", Map.of(Tree.SECURITIES, 2), Ladder.DEFAULT);
    introduce("deep", "custodian", Map.of(Tree.SECURITIES, 6), Ladder.DEFAULT);
    introduce("granite", "bank", Map.of(Tree.CASH, 2), Ladder.DEFAULT);
    introduce("slow", "bank", Map.of(Tree.CASH, 2), SLOW);
    introduce("alder", "institution", Map.of(Tree.SECURITIES, 3, Tree.CASH, 3), Ladder.DEFAULT);
    Files.writeString(folder.resolve("empty"), "{}");
    Files.writeString(
        folder.resolve("later"),
        Files.readString(folder.resolve("harbor")).replaceFirst(" 1,", " 2,"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cedar  | institution | harbor         | also needs a parent in the cash tree
          cedar  | institution | deep granite   | would be ledger 7 from the root
          cedar  | institution | harbor slow    | harbor and slow have different ladders
          cedar  | institution | alder granite  | only one parent in the cash tree
          Harbor | custodian   | harbor         | is the name of its parent
          cedar  | bank        | harbor         | the bank cedar cannot be under the custodian harbor
          cedar  | custodian   | alder          | cannot be under the institution alder
          cedar  | depository  | harbor         | has its two roots from the start
          cedar  | custodian   | empty          | is not a parent's introduction: version
          cedar  | custodian   | later          | this release reads version 1
          """)
  void refusesWhatCouldNotWork(String name, String role, String parents, String message) {
    assertThat(join(name, role, parents, HOSTS).err()).contains(message);
    assertThat(folder.resolve("new")).doesNotExist();
  }

  @Test
  void refusesHostsThatCouldNotWork() {
    assertThat(join("cedar", "custodian", "harbor", "a.example,b.example").err())
        .contains("3 or 5");
    assertThat(join("cedar", "custodian", "harbor", "a.example,a.example:7401,b.example").err())
        .contains("a.example:7401 would be used twice");
  }

  @Test
  void neverOverwritesKeys() {
    assertThat(join("cedar", "institution", "harbor granite", HOSTS).exitCode()).isZero();
    assertThat(join("cedar", "institution", "harbor granite", HOSTS).err())
        .contains("is not empty");
  }

  @Test
  void everyFileAndFolderIsSyncedBeforeThePlanIsAndItsNameAfter() throws IOException {
    NetworkFolder made = new NetworkFolder(folder.toRealPath().resolve("new"));
    List<Path> synced;
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      join("cedar", "institution", "harbor granite", HOSTS);
      recording.stop();
      recording.dump(folder.resolve("syncs"));
      synced =
          RecordingFile.readAllEvents(folder.resolve("syncs")).stream()
              .sorted(Comparator.comparing(RecordedEvent::getStartTime))
              .map(sync -> Path.of(sync.getString("path")).normalize())
              .filter(path -> path.startsWith(folder))
              .toList();
    }

    assertThat(synced.getLast()).isEqualTo(made.path());
    assertThat(synced.get(synced.size() - 2).toString()).endsWith(".part");
    try (Stream<Path> all = Files.walk(made.path())) {
      assertThat(all.filter(path -> !synced.contains(path))).containsExactly(made.planFile());
    }
    assertThat(synced).contains(folder);
  }

  @ParameterizedTest
  @CsvSource({"next.key, , false", "next.key, next.crt, true", "key, next.crt, true"})
  void aChangeOfAuthorityThatWasCutShortLeavesAKeyAndItsCertificate(
      String key, String certificate, boolean changed) throws IOException {
    join("cedar", "institution", "harbor granite", HOSTS);
    NetworkFolder made = new NetworkFolder(folder.resolve("new"));
    X509Certificate old = new Keyring(made, "cedar").authority();
    Identity next = new Authority("cedar").identity();
    Files.writeString(made.authorities().resolve("cedar." + key), next.keyPem());
    if (certificate != null) {
      Files.writeString(made.authorities().resolve("cedar." + certificate), next.certificatePem());
    }

    assertThat(new Keyring(made, "cedar").authority())
        .isEqualTo(changed ? next.certificate() : old);
  }

  private CommandRun join(String name, String role, String parents, String hosts) {
    List<String> words =
        new ArrayList<>(List.of("join", "--name", name, "--role", role, "--hosts", hosts));
    words.add("--dir=" + folder.resolve("new"));
    Stream.of(parents.split(" ", -1))
        .forEach(parent -> words.add("--parent=" + folder.resolve(parent)));
    return CommandRun.of(words);
  }

  private void introduce(String name, String role, Map<Tree, Integer> depths, Ladder ladder)
      throws IOException {
    List<Contact.Host> hosts =
        IntStream.range(0, 3)
            .mapToObj(i -> new Contact.Host(name + "-" + i, "p.example:1"))
            .toList();
    Contact contact =
        new Contact(name, Certificates.encode(new Authority(name).identity().certificate()), hosts);
    Files.writeString(
        folder.resolve(name),
        PublicFiles.toJson(
            new Introduction(1, name, role, depths, ladder, contact, Card.blank(name))));
  }
}
