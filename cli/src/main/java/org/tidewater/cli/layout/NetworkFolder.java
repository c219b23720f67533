package org.tidewater.cli.layout;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Rights;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.PrivateFiles;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;
import org.tidewater.server.upgrade.Releases;

/** Where everything lies in the folder of a whole network. */
public record NetworkFolder(Path path) {
  /** Where a local network lives unless the user names a folder. */
  public static final String DEFAULT = ".tidewater";

  public static final String CONFIG = "node.json";
  public static final String JVM_OPTIONS = Heap.JVM_OPTIONS;
  public static final String DATA = "data";
  private static final String KEEPERS = "keepers";

  public NetworkFolder {
    path = path.toAbsolutePath().normalize();
  }

  public boolean holdsNetwork() {
    return Files.exists(planFile());
  }

  public Plan readPlan() throws IOException {
    requireNetwork();
    return ConfigFiles.read(planFile(), Plan.class, Plan.VERSION);
  }

  /** For a command that starts or stops processes, or changes the plan. Take it before reading. */
  public FolderLock lock() throws IOException {
    requireNetwork();
    return FolderLock.take(path);
  }

  private void requireNetwork() throws IOException {
    if (!holdsNetwork()) {
      throw new IOException(path + " holds no network; start one with 'tidewater up'");
    }
  }

  /** Only the processes that {@code provision} placed on this machine. */
  public Plan readPlanOf(String machine) throws IOException {
    if (!Files.exists(planFileOf(machine))) {
      throw new IOException(path + " has no processes for a host named " + machine);
    }
    return ConfigFiles.read(planFileOf(machine), Plan.class, Plan.VERSION);
  }

  /** Writes each machine's part of the plan, and beside it the list of all that it needs. */
  public void writePlansOf(Collection<String> machines, Plan plan) throws IOException {
    Map<String, List<Path>> keepers = new HashMap<>();
    for (KeeperFolder keeper : keepers()) {
      keepers
          .computeIfAbsent(keeper.settings().address().host(), _ -> new ArrayList<>())
          .add(keeper.path());
    }
    for (String machine : machines) {
      List<ProcessPlan> processes =
          plan.processes().stream().filter(each -> each.machine().equals(machine)).toList();
      Path file = planFileOf(machine);
      Files.createDirectories(file.getParent());
      WholeFile.save(file, ConfigFiles.toJson(new Plan(Plan.VERSION, processes)));
      List<Path> needed = new ArrayList<>(List.of(file));
      processes.forEach(process -> needed.add(node(process)));
      needed.addAll(keepers.getOrDefault(machine, List.of()));
      WholeFile.save(
          file.resolveSibling(machine + ".files"),
          needed.stream().map(each -> path.relativize(each) + "\n").collect(Collectors.joining()));
    }
  }

  /** Brings those machines' parts of the plan up to date, if {@code provision} made the network. */
  public void updatePlansOf(Collection<String> machines, Plan plan) throws IOException {
    if (Files.isDirectory(path.resolve("hosts"))) {
      writePlansOf(machines, plan);
    }
  }

  private Path planFileOf(String machine) {
    return path.resolve("hosts").resolve(machine + ".json");
  }

  public ClientProfile readProfile(LedgerName ledger) throws IOException {
    return ClientProfile.read(profileFile(ledger));
  }

  public Map<LedgerName, ClientProfile> readProfiles(List<LedgerName> ledgers) throws IOException {
    Map<LedgerName, ClientProfile> profiles = new LinkedHashMap<>();
    for (LedgerName ledger : ledgers) {
      profiles.put(ledger, readProfile(ledger));
    }
    return profiles;
  }

  /** The folder must be empty or absent, so that no key or data is ever overwritten. */
  public void createEmpty() throws IOException {
    try (Stream<Path> present = Files.list(PrivateFiles.createDirectories(path))) {
      if (present.findAny().isPresent() || !claim()) {
        throw new IOException(path + " is not empty; name a new folder, or delete it");
      }
    }
    PrivateFiles.createDirectories(clients());
  }

  /** Of several commands that find the folder empty at once, only one can make this in it. */
  private boolean claim() throws IOException {
    try {
      Files.createDirectory(
          authorities(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  public void writeAuthority(String operator, Authority authority) throws IOException {
    Identity identity = authority.identity();
    identity.write(
        authorities().resolve(operator + ".crt"), authorities().resolve(operator + ".key"));
    Files.writeString(clientAuthority(operator), identity.certificatePem());
  }

  /** Draws an operator's token for a ledger, and returns what its processes know it by. */
  public Credential writeProfile(String operator, LedgerName ledger, List<String> addresses)
      throws IOException {
    String token = Tokens.draw();
    new ClientProfile(ledger.value(), addresses, clientAuthority(operator), token)
        .write(profileFile(ledger));
    return new Credential(ledger, new ClientId("operator"), Rights.OPERATOR, Tokens.sha256(token));
  }

  /** Deletes the folder and all that is in it. Its processes must have stopped. */
  public void delete() throws IOException {
    deleteTree(path);
  }

  /** Deletes a file, or a folder and all that is in it. It follows no link. */
  public static void deleteTree(Path root) throws IOException {
    Folders.deleteIfExists(root);
  }

  /** The size of all its processes' data that is on this machine. They may be running. */
  public long dataBytes(Plan plan) {
    return plan.processes().stream()
        .mapToLong(each -> size(node(each).resolve(DATA).toFile()))
        .sum();
  }

  /** Unlike a walk by {@link Files}, this takes a file that has just gone as empty. */
  private static long size(File file) {
    File[] inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(NetworkFolder::size).sum();
  }

  /** The jar that last started a process of this folder. */
  public Path keptJar() {
    return path.resolve("tidewater.jar");
  }

  public Releases releases() {
    return Releases.in(path);
  }

  /** In {@link #releases}: names the rules under which that operator's keeper can be read. */
  public static String firstRulesOf(String operator) {
    return operator + "." + Releases.FIRST;
  }

  /** Likewise: names the rules from which that operator was last upgraded. */
  public static String earlierRulesOf(String operator) {
    return operator + "." + Releases.BEFORE;
  }

  /** Gives a new process all that it needs to follow its ledgers across an upgrade. */
  public void giveReleases(ProcessPlan process) throws IOException {
    Releases its = Releases.in(node(process));
    its.addAll(releases());
    Optional<String> first = releases().named(firstRulesOf(process.operator()));
    if (first.isPresent()) {
      its.name(Releases.FIRST, first.get());
    }
    Optional<String> before = releases().named(earlierRulesOf(process.operator()));
    if (before.isPresent()) {
      its.name(Releases.BEFORE, before.get());
    }
  }

  public Path planFile() {
    return path.resolve("network.json");
  }

  public Path topologyFile() {
    return path.resolve(TopologyFile.NAME);
  }

  public Path clients() {
    return path.resolve("clients");
  }

  public Path profileFile(LedgerName ledger) {
    return clients().resolve(ledger + ".json");
  }

  /** The CA certificates that an operator's clients trust. */
  public Path clientAuthority(String operator) {
    return clients().resolve(operator + ".crt");
  }

  /** The authorities' private keys, which no process needs. */
  public Path authorities() {
    return path.resolve("authorities");
  }

  /** The operator's own copy, which outlives its machines. */
  public Path ledgerKeysFile(String operator) {
    return authorities().resolve(operator + "." + LedgerKeys.FILE);
  }

  /** Draws a key for each of a new operator's ledgers. */
  public LedgerKeys drawLedgerKeys(String operator, List<LedgerName> ledgers) throws IOException {
    LedgerKeys keys = LedgerKeys.NONE.drawnFor(ledgers);
    PrivateFiles.write(ledgerKeysFile(operator), ConfigFiles.toJson(keys));
    return keys;
  }

  public List<Path> configFiles(Plan plan) {
    return plan.processes().stream().map(process -> node(process).resolve(CONFIG)).toList();
  }

  /** Apart from {@code nodes/}, so that it outlives whatever is done to them. */
  public KeeperFolder keeper(String name) {
    return new KeeperFolder(path.resolve(KEEPERS).resolve(name));
  }

  /** A folder for the operator's next keeper. */
  public KeeperFolder unusedKeeper(String operator) {
    String first = KeeperFolder.nameFor(operator);
    return Stream.iterate(0, number -> number + 1)
        .map(number -> keeper(number == 0 ? first : first + "." + number))
        .filter(keeper -> !Files.exists(keeper.path()))
        .findFirst()
        .orElseThrow();
  }

  /** Those in service, in order of name. The plan does not list them. */
  public List<KeeperFolder> keepers() throws IOException {
    if (!Files.isDirectory(path.resolve(KEEPERS))) {
      return List.of();
    }
    try (Stream<Path> folders = Files.list(path.resolve(KEEPERS))) {
      return folders
          .sorted()
          .map(KeeperFolder::new)
          .filter(each -> Files.exists(each.config()))
          .toList();
    }
  }

  public List<Address> keeperAddresses() throws IOException {
    List<Address> addresses = new ArrayList<>();
    for (KeeperFolder keeper : keepers()) {
      addresses.add(keeper.settings().address());
    }
    return addresses;
  }

  /** Null if the process has none. */
  public @Nullable KeptBy keeperOf(ProcessPlan process) throws IOException {
    return KeptBy.beside(node(process).resolve(CONFIG), process.ledgers());
  }

  /** Whether each of these processes has a keeper. */
  public boolean isKept(List<ProcessPlan> processes) {
    return processes.stream().allMatch(each -> Files.exists(node(each).resolve(KeptBy.FILE)));
  }

  /** All that one process needs, and nothing else. */
  public Path node(ProcessPlan process) {
    return path.resolve("nodes").resolve(process.name());
  }
}
