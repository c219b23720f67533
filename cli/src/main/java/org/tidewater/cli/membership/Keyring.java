package org.tidewater.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.api.client.Revocations;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Spares;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.PrivateFiles;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;
import org.tidewater.server.trust.PemFiles;

/** One operator's authority, card and issued certificates, as its own folder holds them. */
final class Keyring {
  /** A Java client takes ten certificates in a handshake, and one is the process's own. */
  private static final int MAX_LINKS = 9;

  private static final Instant FIRST_RANK = Instant.parse("2020-01-01T00:00:00Z");

  /** A certificate has nine digits for a rank, which so last ninety years. */
  private static final int RANK_SECONDS = 3;

  private static final int MAX_RANK = 990_000_000;

  private final NetworkFolder folder;
  private final String operator;
  private Authority authority;
  private Card card;

  Keyring(NetworkFolder folder, String operator) throws IOException {
    this.folder = folder;
    this.operator = operator;
    finishChangeOfAuthority();
    authority = new Authority(operator, Identity.read(file(".crt"), file(".key")));
    card =
        Files.exists(cardFile(folder, operator))
            ? PublicFiles.read(cardFile(folder, operator), Card.class, "a card")
            : Card.blank(operator);
  }

  static Path cardFile(NetworkFolder folder, String operator) {
    return folder.authorities().resolve(operator + ".card.json");
  }

  Card card() {
    return card;
  }

  X509Certificate authority() {
    return authority.identity().certificate();
  }

  /** The authority, for these processes' machines and no other site. */
  X509Certificate authorityFor(List<ProcessPlan> processes) {
    return authority.limitedTo(processes.stream().map(ProcessPlan::machine).distinct().toList());
  }

  /** The latest edition or, if there is none, what the first would start from. */
  Edition edition() {
    return card.latest()
        .orElseGet(() ->
            new Edition(0, List.of(Certificates.encode(authority())), List.of(), List.of(), ""));
  }

  /**
   * Takes up the revocations in a process's card that this folder has missed, and returns whether
   * the card here changed. Any other missed change has also changed keys or addresses, which only
   * the folder that made it has.
   */
  boolean catchUp(Card held, ProcessPlan holder) throws IOException {
    if (held.latest().isEmpty()
        || (held.latest().equals(card.latest()) && !card.lacksAnyOf(held))) {
      return false;
    }
    if (card.undoesChangeIn(held)) {
      throw new IOException(
          "%s holds an edition %d with a replacement or a change of authority that this folder has missed; nothing was changed. Use the operator's latest folder"
              .formatted(holder.name(), held.number()));
    }
    List<String> missed = card.forgetsRevoked(held);
    if (missed.isEmpty() && card.number() > held.number()) {
      return false;
    }
    Edition theirs = held.latest().orElseThrow();
    for (Edition edition : held.editions()) {
      checkSigned(edition, holder);
    }
    if (held.number() > card.number()
        && theirs.authorities().equals(edition().authorities())
        && theirs.covers(edition())
        && theirs.revoked().containsAll(missed)) {
      adopt(theirs);
    } else {
      int number = Math.max(card.number(), held.number()) + 1;
      Edition own = edition();
      adopt(
          authority.sign(
              new Edition(number, own.authorities(), own.moves(), revokedWith(missed), "")));
    }
    return true;
  }

  private void checkSigned(Edition edition, ProcessPlan holder) throws IOException {
    List<X509Certificate> signers =
        Stream.concat(card.editions().stream(), Stream.of(edition()))
            .flatMap(each -> each.authorities().stream())
            .distinct()
            .map(Certificates::decode)
            .toList();
    if (!edition.isSignedBy(signers, operator)) {
      throw new IOException(holder.name() + " shows a card that this operator did not sign");
    }
  }

  /** Whether the certificate in a process's folder is revoked. */
  boolean isShutOut(ProcessPlan process) throws IOException {
    return edition().revoked().contains(Certificates.serial(current(process)));
  }

  /** Whether a {@code replace} was cut short after it had given this process's place away. */
  boolean isReplaced(ProcessPlan process) throws IOException {
    X509Certificate certificate = current(process);
    return movesOf(process).anyMatch(move -> move.shutsOut(certificate));
  }

  private Stream<Edition.Move> movesOf(ProcessPlan process) {
    return process.loops().stream().flatMap(loop -> edition().moveOf(loop.host().value()).stream());
  }

  /** Gives a process a new key and certificate, and keeps a copy of the one that it had. */
  X509Certificate issue(ProcessPlan process, Duration life) throws IOException {
    Path home = folder.node(process);
    NodeConfig config = ConfigFiles.readNode(home.resolve(NetworkFolder.CONFIG));
    Path certificateFile = home.resolve(config.certificate());
    if (Files.exists(certificateFile)) {
      X509Certificate old = PemFiles.read(certificateFile).getFirst();
      Path shelf = PrivateFiles.createDirectories(shelf(process));
      WholeFile.save(shelf.resolve(Certificates.serial(old) + ".crt"), Identity.pem(List.of(old)));
      Sync.tree(file(".superseded"));
    }
    int placed = movesOf(process).mapToInt(Edition.Move::edition).max().orElse(0);
    Identity identity = authority.issue(List.of(process.machine()), card.number(), placed, life);
    List<X509Certificate> chain = new ArrayList<>(links());
    chain.addFirst(identity.certificate());
    hand(process);
    WholeFile.save(home.resolve(config.privateKey()), identity.keyPem());
    WholeFile.save(certificateFile, Identity.pem(chain));
    new Spares(folder).keep(process);
    return identity.certificate();
  }

  /** The certificate in a process's folder. */
  X509Certificate current(ProcessPlan process) throws IOException {
    Path home = folder.node(process);
    NodeConfig config = ConfigFiles.readNode(home.resolve(NetworkFolder.CONFIG));
    return PemFiles.read(home.resolve(config.certificate())).getFirst();
  }

  /** Those that its place had before, oldest first. */
  List<X509Certificate> superseded(ProcessPlan process) throws IOException {
    List<X509Certificate> all = new ArrayList<>();
    if (Files.isDirectory(shelf(process))) {
      try (Stream<Path> files = Files.list(shelf(process))) {
        for (Path file : files.filter(name -> name.toString().endsWith(".crt")).toList()) {
          all.add(PemFiles.read(file).getFirst());
        }
      }
    }
    all.sort(Comparator.comparing(X509Certificate::getNotBefore));
    return all;
  }

  /** Puts the card in a process's folder, beside any others that are there. */
  void hand(ProcessPlan process) throws IOException {
    Path file = folder.node(process).resolve(Cards.GIVEN);
    List<Card> cards = new ArrayList<>(Cards.read(file));
    cards.removeIf(other -> other.operator().equals(operator));
    cards.add(card);
    WholeFile.save(file, Cards.toJson(cards));
  }

  void revoke(Collection<String> serials) throws IOException {
    amend(edition().authorities(), edition().moves(), revokedWith(serials));
  }

  /** Gives processes' hosts their new addresses, and shuts out all that spoke for them before. */
  void move(List<ProcessPlan> successors, Collection<String> oldSerials, Instant now)
      throws IOException {
    int rank = nextRank(now);
    Map<String, Edition.Move> moves = new TreeMap<>();
    edition().moves().forEach(move -> moves.put(move.host(), move));
    for (LoopPlan loop : successors.stream().flatMap(each -> each.loops().stream()).toList()) {
      String host = loop.host().value();
      moves.put(host, new Edition.Move(host, loop.peer().toString(), rank));
    }
    amend(edition().authorities(), List.copyOf(moves.values()), revokedWith(oldSerials));
  }

  /**
   * By the clock, so that a move outranks those which this folder has missed. With every machine
   * lost, nobody is left to tell it of them.
   */
  private int nextRank(Instant now) {
    int last = edition().moves().stream().mapToInt(Edition.Move::edition).max().orElse(0);
    long seconds = Duration.between(FIRST_RANK, now).toSeconds();
    return Math.max(
        Math.max(card.number(), last) + 1, Math.clamp(seconds / RANK_SECONDS, 0, MAX_RANK));
  }

  private List<String> revokedWith(Collection<String> serials) {
    return Stream.concat(edition().revoked().stream(), serials.stream()).distinct().toList();
  }

  /** When the client's file that one more change would end runs out, if that is still to come. */
  Optional<Instant> oldestFileAtRisk() throws IOException {
    List<X509Certificate> all =
        card.editions().stream()
            .flatMap(edition -> edition.authorities().stream())
            .distinct()
            .map(Certificates::decode)
            .toList();
    List<X509Certificate> links = links();
    return links.size() < MAX_LINKS
        ? Optional.empty()
        : all.stream()
            .filter(signer -> Certificates.isIssuedBy(signer, links.getLast()))
            .map(signer -> signer.getNotAfter().toInstant())
            .findAny();
  }

  /** Whether a change of authority was cut short before its key was saved. */
  boolean lacksNewestKey() {
    return !edition().authorities().getLast().equals(Certificates.encode(authority()));
  }

  /** Draws a new authority, which counts beside the old one and signs from now on. */
  void changeAuthority() throws IOException {
    Authority successor = new Authority(operator);
    Identity identity = successor.identity();
    List<String> authorities = new ArrayList<>(edition().authorities());
    authorities.add(Certificates.encode(identity.certificate()));
    List<X509Certificate> links = new ArrayList<>(links());
    // A run that was cut short may have left a link to a key that is lost.
    links.removeIf(link -> Certificates.isIssuedBy(authority(), link));
    links.addFirst(authority.endorse(successor));
    // The old key goes last. Until then, a run that was cut short can simply be repeated.
    amend(authorities, edition().moves(), edition().revoked());
    WholeFile.save(file(".links.crt"), Identity.pem(links.stream().limit(MAX_LINKS).toList()));
    WholeFile.save(file(".next.key"), identity.keyPem());
    WholeFile.save(file(".next.crt"), identity.certificatePem());
    finishChangeOfAuthority();
    authority = successor;
  }

  /** Two files cannot be replaced in one step. Once the next certificate is there, both will be. */
  private void finishChangeOfAuthority() throws IOException {
    if (Files.exists(file(".next.crt"))) {
      for (String suffix : List.of(".key", ".crt")) {
        if (Files.exists(file(".next" + suffix))) {
          Files.move(file(".next" + suffix), file(suffix), StandardCopyOption.ATOMIC_MOVE);
          Sync.one(folder.authorities());
        }
      }
    }
  }

  /** Leaves only the newest authority. What the others signed needs no revoking any more. */
  void retireOldAuthorities(List<ProcessPlan> processes) throws IOException {
    List<String> revoked = new ArrayList<>(edition().revoked());
    for (ProcessPlan process : processes) {
      superseded(process).stream()
          .filter(old -> Certificates.edition(old) < editionOfAuthority())
          .forEach(old -> revoked.remove(Certificates.serial(old)));
    }
    amend(List.of(Certificates.encode(authority())), edition().moves(), revoked);
  }

  private int editionOfAuthority() {
    String newest = Certificates.encode(authority());
    return card.editions().stream()
        .filter(edition -> edition.authorities().contains(newest))
        .mapToInt(Edition::number)
        .min()
        .orElse(0);
  }

  private void amend(List<String> authorities, List<Edition.Move> moves, List<String> revoked)
      throws IOException {
    adopt(authority.sign(new Edition(card.number() + 1, authorities, moves, revoked, "")));
  }

  private void adopt(Edition next) throws IOException {
    card = card.with(next);
    WholeFile.save(cardFile(folder, operator), PublicFiles.toJson(card));
    String pem = Identity.pem(next.authorities().stream().map(Certificates::decode).toList());
    WholeFile.save(folder.clientAuthority(operator), pem);
    Revocations.keepBeside(folder.clientAuthority(operator), card);
  }

  private List<X509Certificate> links() throws IOException {
    return Files.exists(file(".links.crt")) ? PemFiles.read(file(".links.crt")) : List.of();
  }

  private Path shelf(ProcessPlan process) {
    return file(".superseded").resolve(Integer.toString(process.replica()));
  }

  private Path file(String suffix) {
    return folder.authorities().resolve(operator + suffix);
  }
}
