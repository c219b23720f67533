package org.tidewater.server.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.command.Grant;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.disk.PrivateFiles;

/**
 * What a process has learned, kept beside its configuration. A restore replaces the data directory,
 * and must not forget who was shut out, who has joined or which tokens have been used.
 *
 * @param home the configuration's folder
 */
public record Known(Path home) {
  public static final String FOLDER = "known";
  private static final String PASS = ".pass";
  private static final String HAS_RUN = "has-run";
  public static final String FOUNDER = "founder";

  public static String cardsName(HostId host) {
    return host + ".cards.json";
  }

  public Path cardsFile(HostId host) {
    return home.resolve(FOLDER).resolve(cardsName(host));
  }

  /** A process that could not write here would halt at the next revocation. */
  public void checkWritable() throws IOException {
    Path folder = home.resolve(FOLDER);
    if (!Files.isWritable(Files.exists(folder) ? folder : home)) {
      throw new IOException(
          "cannot write in " + folder + "; create that folder, and let this process write there");
    }
  }

  public void keep(HostId host, List<Card> cards) throws IOException {
    if (!cards.equals(Cards.read(cardsFile(host)))) {
      save(cardsFile(host), Cards.toJson(cards).getBytes(UTF_8));
    }
  }

  /** Records that a request to join was granted. */
  public void keep(JoinRequest admitted) throws IOException {
    Path file =
        childrenOf(new LedgerName(admitted.parent()))
            .resolve(new LedgerName(admitted.ledger()) + ".json");
    if (!Files.exists(file)) {
      save(file, PublicFiles.toJson(admitted).getBytes(UTF_8));
    }
  }

  /** In order of name. */
  public List<JoinRequest> admittedBy(LedgerName parent) throws IOException {
    List<JoinRequest> all = new ArrayList<>();
    if (Files.isDirectory(childrenOf(parent))) {
      try (Stream<Path> files = Files.list(childrenOf(parent))) {
        for (Path file :
            files.filter(each -> each.toString().endsWith(".json")).sorted().toList()) {
          all.add(PublicFiles.read(file, JoinRequest.class, "a request to join"));
        }
      }
    }
    return all;
  }

  NavigableMap<String, byte[]> passes() throws IOException {
    NavigableMap<String, byte[]> all = new TreeMap<>();
    if (Files.isDirectory(home.resolve(FOLDER))) {
      try (var files = Files.newDirectoryStream(home.resolve(FOLDER), "*" + PASS)) {
        for (Path file : files) {
          all.put(file.getFileName().toString().replace(PASS, ""), Files.readAllBytes(file));
        }
      }
    }
    return all;
  }

  void keepPass(String name, byte[] pass) throws IOException {
    save(home.resolve(FOLDER).resolve(name + PASS), pass);
  }

  /** The {@link Grant#tokenMark} of each token that this process has seen issued at a ledger. */
  public Set<Long> tokensOf(LedgerName ledger) throws IOException {
    Set<Long> marks = new HashSet<>();
    if (Files.exists(tokensFile(ledger))) {
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(tokensFile(ledger)));
      while (file.remaining() >= Long.BYTES) {
        marks.add(file.getLong());
      }
    }
    return marks;
  }

  public void keepTokens(LedgerName ledger, Collection<Long> marks) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(marks.size() * Long.BYTES);
    marks.forEach(bytes::putLong);
    save(tokensFile(ledger), bytes.array());
  }

  /** Those in the certificate that the host last presented, or none if it has presented none. */
  Set<String> namesOf(HostId host) throws IOException {
    return Files.exists(namesFile(host))
        ? Set.copyOf(Files.readAllLines(namesFile(host)))
        : Set.of();
  }

  void keepNames(HostId host, Set<String> names) throws IOException {
    if (!names.equals(namesOf(host))) {
      save(namesFile(host), String.join("\n", names).getBytes(UTF_8));
    }
  }

  Path namesFile(HostId host) {
    return home.resolve(FOLDER).resolve(host + ".names");
  }

  /** Marks the folder of a new ledger's process. One that an earlier release wrote has no mark. */
  public void noteFounder() throws IOException {
    Files.write(PrivateFiles.createDirectories(home.resolve(FOLDER)).resolve(FOUNDER), new byte[0]);
  }

  /** An emptied data directory looks like a new one, so this is kept apart from it. */
  public boolean isFirstStart() {
    return Files.exists(home.resolve(FOLDER).resolve(FOUNDER)) && !hasRun();
  }

  private boolean hasRun() {
    return Files.exists(home.resolve(FOLDER).resolve(HAS_RUN));
  }

  public void noteRun() throws IOException {
    if (!hasRun()) {
      save(home.resolve(FOLDER).resolve(HAS_RUN), new byte[0]);
    }
  }

  private Path tokensFile(LedgerName ledger) {
    return home.resolve(FOLDER).resolve(ledger + ".tokens");
  }

  private Path childrenOf(LedgerName parent) {
    return home.resolve(FOLDER).resolve(parent + ".children");
  }

  private void save(Path file, byte[] content) throws IOException {
    PrivateFiles.createDirectories(requireNonNull(file.getParent()));
    WholeFile.save(file, out -> out.write(content));
    Sync.one(home.resolve(FOLDER));
    Sync.one(home);
  }
}
