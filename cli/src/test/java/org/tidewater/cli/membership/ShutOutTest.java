package org.tidewater.cli.membership;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.CALDERA;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Rights;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;
import org.tidewater.server.trust.Known;

/**
 * What was revoked or withdrawn stays out. The operator's folder is apart from the processes' own,
 * so nothing reaches them but over the network.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ShutOutTest {
  static final Topology SHAPE =
      new Topology(
          List.of(
              new Member(MERIDIAN, LedgerKind.DEPOSITORY, null, null),
              new Member(CALDERA, LedgerKind.CENTRAL_BANK, null, null),
              new Member(ALDER, LedgerKind.INSTITUTION, MERIDIAN, CALDERA)));

  @TempDir static Path folder;
  private static LiveNetwork live;
  private static Path office;
  private static int drawn;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("machines"), SHAPE, Settings.DEFAULT);
    office = copyOf(folder.resolve("machines"));
  }

  @AfterAll
  static void stop() throws IOException {
    live.close();
  }

  @BeforeEach
  void awaitWhole() throws IOException, InterruptedException {
    live.awaitWhole();
  }

  @Test
  void aRestoreForgetsNoRevocationWhileAnyRecordOfItIsLeft() throws Exception {
    String before = revoke(office);
    Path backup = backUp();
    String after = revoke(office);
    for (NodeProcess process : replicas()) {
      await("it has the card", () -> revokedAt(process).contains(after));
    }
    for (NodeProcess parent : live.network().processesOf(MERIDIAN)) {
      await("a parent has the card", () -> revokedAt(parent).contains(after));
    }

    loseDisks();
    assertThat(replicas()).allMatch(process -> revokedAt(process).contains(after));

    for (NodeProcess process : replicas()) {
      NetworkFolder.deleteTree(process.home().resolve(Known.FOLDER));
    }
    restore(backup);
    assertThat(revokedAt(replicas().getFirst())).contains(before).doesNotContain(after);

    startAlder();
    live.succeed("condition --ledger alder --wait");
    live.renewProfile(ALDER);
    for (int replica = 0; replica < 3; replica++) {
      int asked = replica;
      await("a neighbour has shown it its own card", () -> heldBy(asked).revoked().contains(after));
    }
  }

  @Test
  void aTokenThatWasIssuedAfterTheBackupCannotBeIssuedAgain() throws Exception {
    String neverAges = "twk_" + "a".repeat(43) + "_zzzzzzzzz";
    assertNotIssuedAgain("late", neverAges, true);
  }

  @Test
  void norOnMachinesThatHaveLostAllRecordOfIt() throws Exception {
    assertNotIssuedAgain("later", Tokens.draw(), false);

    live.client(ALDER)
        .credentials()
        .issue("later", null, CredentialRole.READER, null, Tokens.draw())
        .join();
  }

  @Test
  @Order(0) // Only a ledger that was never restored issues such a token at all.
  void norThereIfItsAgeIsNotKnown() throws Exception {
    assertNotIssuedAgain("latest", "another-with-no-date", false);
  }

  private static void assertNotIssuedAgain(String name, String token, boolean keepsKnown)
      throws Exception {
    Path backup = backUp();
    var credentials = live.client(ALDER).credentials();
    credentials.issue(name, null, CredentialRole.READER, null, token).join();
    live.succeed("credential revoke --ledger alder " + name);
    long mark = Long.parseUnsignedLong(Tokens.sha256(token).substring(48), 16);
    for (NodeProcess process : replicas()) {
      await("it has noted the token", () -> tokensAt(process).contains(mark));
    }

    loseDisks();
    for (NodeProcess process : keepsKnown ? List.<NodeProcess>of() : replicas()) {
      Files.delete(process.home().resolve(Known.FOLDER).resolve("alder.tokens"));
    }
    restore(backup);
    startAlder();
    live.succeed("condition --ledger alder --wait");
    live.renewProfile(ALDER);

    assertThat(
            live.client(ALDER).credentials().issue(name, null, CredentialRole.READER, null, token))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining("credential_conflict");
  }

  @Test
  void aBackupIsNotRestoredIntoAReplacedFolder() throws Exception {
    Path backup = backUp();
    NetworkFolder own = new NetworkFolder(copyOf(office));
    ProcessPlan old = replicas().getFirst().plan();
    // Its profile reaches nobody, so that the running ledger does not hear of this.
    ClientProfile real = own.readProfile(ALDER);
    new ClientProfile("alder", Collections.nCopies(3, "127.0.0.1:1"), real.caFile(), real.token())
        .write(own.profileFile(ALDER));
    live.succeed(
        "replace --ledger alder --replica 0 --host 127.0.0.1:9 --others-hold-the-data --dir",
        own.path().toString());

    String config = own.node(old).resolve(NetworkFolder.CONFIG).toString();
    assertThat(
            live.fail(
                "restore --accept-local-loss --funds 0 --config",
                config,
                "--from",
                backup.toString()))
        .contains("successor's folder");
  }

  @Test
  void anotherNetworksBackupIsRefused() throws Exception {
    Path backup = backUp();
    try (LocalNetwork other =
        LocalNetwork.create(
            folder.resolve("other"), SHAPE, Packing.unpacked(SHAPE, 3), Settings.DEFAULT)) {
      NodeProcess target = other.processesOf(ALDER).getFirst();
      String config = target.home().resolve(NetworkFolder.CONFIG).toString();

      assertThat(
              live.fail(
                  "restore --accept-local-loss --funds 0 --config",
                  config,
                  "--from",
                  backup.toString()))
          .contains("another network's alder");
      assertThat(target.dataDirectory().resolve("alder-0")).doesNotExist();
      assertThat(new Known(target.home()).cardsFile(new HostId("alder-0"))).doesNotExist();
    }
  }

  @Test
  void aBackupOfEarlierBooksDoesNotReplaceALaterOne() throws Exception {
    Path early = backUp();
    for (int i = 0; i < 100; i++) {
      live.client(ALDER)
          .credentials()
          .issue("lost-" + i, null, CredentialRole.READER, null, Tokens.draw())
          .join();
    }
    Path later = backUp();
    byte[] kept = Files.readAllBytes(later);
    loseDisks();
    restore(early);
    startAlder();
    live.succeed("condition --ledger alder --wait");
    live.renewProfile(ALDER);

    assertThat(live.fail("backup --ledger alder --timeout 60 --to", later.toString()))
        .contains("later books");
    assertThat(later).hasBinaryContent(kept);
    live.succeed("backup --ledger alder --timeout 60 --to", early.toString());
  }

  @Test
  void aRestartOnOneMachineStartsNoTwinOfAnothersReplica() throws Exception {
    Path machine = copyOf(office);
    replicas().getFirst().kill();
    try (LocalNetwork here = LocalNetwork.open(machine)) {
      try {
        here.processesOf(ALDER).getFirst().start();

        assertThat(live.fail("restart --ledger alder --dir", machine.toString()))
            .contains("not this machine's");
        assertThat(machine.resolve("nodes/alder-1/node.log")).doesNotExist();
      } finally {
        here.stop();
        replicas().getFirst().start();
      }
    }
  }

  @Test
  void aBackupBringsBackANeighboursCard() throws Exception {
    live.succeed("certificate revoke --ledger meridian --unlisted abcd --dir", office.toString());
    NodeProcess source = replicas().getFirst();
    await("it has heard", () -> revokedAt(source, "meridian").contains("abcd"));
    Path backup = backUp();
    Path machine = copyOf(office).resolve("nodes/alder-0");

    live.succeed(
        "restore --accept-local-loss --funds 0 --from",
        backup.toString(),
        "--config",
        machine.resolve(NetworkFolder.CONFIG).toString());

    assertThat(new Known(machine).cardsFile(new HostId("alder-0"))).content().contains("abcd");
  }

  /** Last, since any later restore would wait for that child too. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aRestoreWaitsForAChildThatJoinedAfterTheBackup() throws Exception {
    Path former = folder.resolve("former.json");
    live.succeed("credential issue --ledger alder former --role operator --out", former.toString());
    Path backup = backUp();
    live.succeed("credential revoke --ledger alder former");
    Path introduction =
        Files.writeString(folder.resolve("alder.json"), live.succeed("introduce --ledger alder"));
    Path fund = folder.resolve("fund");
    live.succeed(
        "join --host-cores 1 --name fund --role institution --hosts 127.0.0.1:1,127.0.0.1:3,127.0.0.1:5",
        "--parent",
        introduction.toString(),
        "--dir",
        fund.toString());
    live.succeed(
        "admit --ledger alder --dir", office.toString(), fund.resolve("for-alder.json").toString());
    assertThat(new Known(office.resolve("nodes/alder-0")).admittedBy(ALDER)).hasSize(1);
    for (String replica : List.of("0", "2")) {
      await(
          "it has heard",
          () -> live.run("peers --ledger alder --replica " + replica).out().contains("fund-0"));
    }

    loseDisks();
    assertThat(restore(backup, 1)).contains("fund was admitted after the backup");
    // Again, as if only the last replica had been running when the fund joined.
    loseDisks();
    for (NodeProcess process : replicas().subList(0, 2)) {
      NetworkFolder.deleteTree(process.home().resolve(Known.FOLDER));
    }
    assertThat(restore(backup, 1)).doesNotContain("fund");
    startAlder();

    await(
        "it waits for the fund alone",
        () -> live.run("condition --ledger alder").out().contains("their links: fund\n"));
    assertThat(live.fail("peers --profile", former.toString())).contains("frozen");
    live.succeed("excuse --ledger alder --child fund --timeout 60");
    live.succeed("condition --ledger alder --wait");
    live.renewProfile(ALDER);
  }

  @Test
  void aFolderThatMissedARevocationKeepsIt() throws Exception {
    Path stale = copyOf(office);
    String first = revoke(office);

    String second = revoke(stale);
    String third = revoke(office);

    assertThat(heldBy(0).revoked()).contains(first, second, third);
  }

  @Test
  void aProcessTakesNoEditionThatForgetsARevocation() throws Exception {
    Keyring stale = new Keyring(new NetworkFolder(copyOf(office)), "alder");
    String first = revoke(office);
    stale.revoke(List.of("aaaa"));
    stale.revoke(List.of("bbbb"));

    assertThat(live.client(ALDER).membership().publish(stale.card()))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining("would let back in");
    assertThat(heldBy(0).revoked()).contains(first);
  }

  @Test
  void aFolderThatMissedAChangeOfAuthoritySignsNothing() throws Exception {
    Path stale = copyOf(office);
    live.succeed("certificate new-authority --ledger caldera --dir", office.toString());

    for (String command :
        List.of("revoke --unlisted ab", "revoke --unlisted ab", "renew", "new-authority")) {
      assertThat(live.fail("certificate " + command + " --ledger caldera --dir", stale.toString()))
          .contains("latest folder");
    }

    assertThat(new Keyring(new NetworkFolder(stale), "caldera").card().number()).isZero();
  }

  @Test
  void aSuccessorGetsNoCredentialsThatTheReplicasHaveDropped() throws Exception {
    Path own = copyOf(office);
    Path file = own.resolve("nodes/alder-2/credentials.json");
    List<Credential> credentials = new ArrayList<>(CredentialList.read(file).credentials());
    credentials.add(new Credential(ALDER, new ClientId("left"), Rights.OPERATOR, "a".repeat(64)));
    Files.writeString(file, ConfigFiles.toJson(new CredentialList(1, credentials)));

    assertThat(
            live.fail(
                "replace --ledger alder --replica 2 --host 127.0.0.1:9 --dir", own.toString()))
        .contains(file.toString(), "nothing was changed");
    assertThat(heldBy(0).moves()).isEmpty();
  }

  @Test
  void aRenewalThatReachesTheWrongMachineIsNotTakenUp() throws Exception {
    NodeProcess process = live.network().processesOf(MERIDIAN).getFirst();
    Authority authority =
        new Authority(
            "meridian",
            Identity.read(
                new NetworkFolder(office).authorities().resolve("meridian.crt"),
                new NetworkFolder(office).authorities().resolve("meridian.key")));
    Path certificate = process.home().resolve("node.crt");
    Path key = process.home().resolve("node.key");
    Identity present = Identity.read(certificate, key);

    authority.issue(List.of("b.example")).write(folder.resolve("b.crt"), folder.resolve("b.key"));
    Files.copy(folder.resolve("b.key"), key, REPLACE_EXISTING, COPY_ATTRIBUTES);
    Files.copy(folder.resolve("b.crt"), certificate, REPLACE_EXISTING);

    await("it says why", () -> log(process).contains("it is for b.example"));
    assertThat(live.succeed("peers --json --ledger meridian --replica 0"))
        .contains(Certificates.serial(present.certificate()));
  }

  @Test
  void aProcessDoesNotStartWithAnotherMachinesCertificate() throws Exception {
    NodeProcess process = live.network().processesOf(CALDERA).getFirst();
    Path authorities = new NetworkFolder(office).authorities();
    Authority authority =
        new Authority(
            "caldera",
            Identity.read(authorities.resolve("caldera.crt"), authorities.resolve("caldera.key")));
    Identity own =
        Identity.read(process.home().resolve("node.crt"), process.home().resolve("node.key"));
    try {
      restartWith(process, authority.issue(List.of("b.example")));
      await(
          "it serves or has ended",
          () -> process.pid().isEmpty() || log(process).contains("serves peers"));

      assertThat(process.pid()).isEmpty();
    } finally {
      restartWith(process, own);
    }
  }

  private static void restartWith(NodeProcess process, Identity identity) throws IOException {
    process.kill();
    for (String name : List.of("node.crt", "node.key", "node.log")) {
      Files.delete(process.home().resolve(name));
    }
    identity.write(process.home().resolve("node.crt"), process.home().resolve("node.key"));
    process.start();
  }

  /** Returns the serial, which no process presents. */
  private static String revoke(Path from) {
    String serial = Integer.toHexString(0xabc000 + drawn++);
    live.succeed(
        "certificate revoke --ledger alder --unlisted " + serial + " --dir", from.toString());
    return serial;
  }

  private static Edition heldBy(int replica) {
    String text = live.succeed("introduce --ledger alder --timeout 60 --replica " + replica);
    Card card = PublicFiles.readerFor(Introduction.class).<Introduction>readValue(text).card();
    return card.latest().orElse(new Edition(0, List.of(""), List.of(), List.of(), ""));
  }

  /** What a process would know of alder's revocations if it started with no data. */
  private static List<String> revokedAt(NodeProcess process) {
    return revokedAt(process, "alder");
  }

  private static List<String> revokedAt(NodeProcess process, String operator) {
    try {
      return Cards.read(
              new Known(process.home()).cardsFile(process.plan().loops().getFirst().host()))
          .stream()
          .filter(card -> card.operator().equals(operator))
          .flatMap(card -> card.editions().getLast().revoked().stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Set<Long> tokensAt(NodeProcess process) {
    try {
      return new Known(process.home()).tokensOf(ALDER);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path backUp() {
    Path file = folder.resolve("alder-" + drawn++ + ".twb");
    live.succeed("drain --ledger alder --wait");
    live.succeed("backup --ledger alder --timeout 60 --replica 0 --to", file.toString());
    return file;
  }

  private static void loseDisks() throws IOException {
    for (NodeProcess process : replicas()) {
      process.kill();
      NetworkFolder.deleteTree(process.dataDirectory());
    }
  }

  private static String restore(Path backup) {
    return restore(backup, 0);
  }

  private static String restore(Path backup, int funds) {
    Path config = replicas().getFirst().home().resolve(NetworkFolder.CONFIG);
    return live.succeed(
        "restore --accept-local-loss --funds " + funds + " --from",
        backup.toString(),
        "--config",
        config.toString());
  }

  private static void startAlder() throws IOException, InterruptedException {
    for (NodeProcess process : replicas()) {
      process.start();
    }
    for (NodeProcess process : replicas()) {
      await("it has caught up", () -> live.network().isCaughtUp(process));
    }
  }

  private static List<NodeProcess> replicas() {
    return live.network().processesOf(ALDER);
  }

  private static String log(NodeProcess process) {
    try {
      return Files.readString(process.log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** All that an operator would keep, and nothing that a process writes. */
  private static Path copyOf(Path source) throws IOException {
    Path copy = folder.resolve("office-" + drawn++);
    Files.walkFileTree(
        source,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path each, BasicFileAttributes attributes)
              throws IOException {
            if (each.endsWith(NetworkFolder.DATA)) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            return visitFile(each, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path each, BasicFileAttributes attributes)
              throws IOException {
            if (!each.toString().matches(".*\\.(pid|jar|log)")) {
              Files.copy(each, copy.resolve(source.relativize(each)), COPY_ATTRIBUTES);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return copy;
  }
}
