package org.tidewater.cli.membership;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.cli.layout.JvmOptions;
import org.tidewater.cli.layout.KeeperFolder;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.Machine;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.NodeFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Routing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.trust.Operator;

/**
 * Writes the folder of an operator that is about to join. All is checked before anything is
 * written.
 */
final class NewOperator {
  private final LedgerName name;
  private final Role role;
  private final @Nullable String listen;
  private final Parents parents;
  private final Authority authority;
  private final List<ProcessPlan> processes = new ArrayList<>();
  private final Contact contact;
  private final Map<String, X509Certificate> trusted = new TreeMap<>();
  private final Map<String, Map<HostId, Address>> addresses = new TreeMap<>();
  private final List<NodeConfig> configs = new ArrayList<>();

  NewOperator(
      LedgerName name,
      Role role,
      List<Introduction> introductions,
      List<Placement> machines,
      @Nullable String listen) {
    if (machines.size() != 3 && machines.size() != 5) {
      throw new IllegalArgumentException("--hosts: list 3 or 5, one for each replica");
    }
    this.name = name;
    this.role = role;
    this.listen = listen;
    parents = new Parents(name, role, introductions);
    authority = new Authority(name.value());
    List<Contact.Host> hosts = new ArrayList<>();
    for (int replica = 0; replica < machines.size(); replica++) {
      String host = name + "-" + replica;
      LoopPlan loop = machines.get(replica).loop(0, new HostId(host), List.of(name));
      processes.add(new ProcessPlan(host, name.value(), replica, List.of(loop)));
      hosts.add(new Contact.Host(host, loop.peer().toString()));
    }

    contact =
        new Contact(name.value(), Certificates.encode(authority.identity().certificate()), hosts);
    trust(contact, Card.blank(name.value()));
    parents.all().forEach(parent -> trust(parent.contact(), parent.card()));
    processes.forEach(process -> configs.add(configure(process.loops().getFirst(), listen)));
  }

  private void trust(Contact other, Card card) {
    X509Certificate first = Certificates.decode(other.authority());
    var _ = Operator.founded(other.operator(), first).updated(card);
    if (!trusted.computeIfAbsent(other.operator(), _ -> first).equals(first)) {
      throw new IllegalArgumentException(
          "--parent: two different operators are both called " + other.operator());
    }
    Map<HostId, Address> known =
        addresses.computeIfAbsent(other.operator(), _ -> new LinkedHashMap<>());
    other
        .hosts()
        .forEach(host -> known.put(new HostId(host.name()), Address.parse(host.address())));
  }

  private NodeConfig configure(LoopPlan loop, @Nullable String listen) {
    Map<String, OperatorConfig> operators = new TreeMap<>();
    addresses.forEach(
        (operator, hosts) -> operators.put(operator, NodeFolder.trusting(operator, hosts)));
    LedgerEntry entry = parents.entry(contact.hostNames().stream().map(HostId::new).toList());
    return NodeFolder.config(
        name.value(),
        operators,
        List.of(Placement.configure(loop, listen, List.of(entry))),
        new Settings(parents.ladder(), Limits.DEFAULT, Tuning.DEFAULT, Routing.DIRECT));
  }

  /** Returns the file for each parent. The folder must be empty or absent. */
  List<Path> write(NetworkFolder folder, int cores, int memoryGb, Address keeper)
      throws IOException {
    Placement.checkApart(processes, List.of(keeper));
    List<List<String>> options =
        processes.stream().map(process -> jvmOptions(process, cores, memoryGb)).toList();
    folder.createEmpty();
    folder.writeAuthority(name.value(), authority);
    LedgerKeys keys = folder.drawLedgerKeys(name.value(), List.of(name));
    List<String> doors =
        processes.stream().map(process -> process.loops().getFirst().api().toString()).toList();
    Credential credential = folder.writeProfile(name.value(), name, doors);
    for (ProcessPlan process : processes) {
      NodeFolder home = new NodeFolder(folder.node(process));
      home.write(
          configs.get(process.replica()).withMemoryAtLeast(Heap.limitFitting(options)),
          authority.issue(List.of(process.machine())),
          operator -> requireNonNull(trusted.get(operator)),
          List.of(credential),
          keys);
      Files.write(home.path().resolve(NetworkFolder.JVM_OPTIONS), options.get(process.replica()));
      Files.writeString(
          home.path().resolve(Cards.GIVEN),
          Cards.toJson(parents.all().stream().map(Introduction::card).toList()));
    }
    folder.keeper(KeeperFolder.nameFor(name.value())).place(folder, processes, keeper, listen);
    List<Path> requests = new ArrayList<>();
    for (Introduction parent : parents.all()) {
      Path file = folder.path().resolve("for-" + parent.ledger() + ".json");
      requests.add(Files.writeString(file, PublicFiles.toJson(requestTo(parent))));
    }
    Sync.tree(folder.path());
    WholeFile.save(folder.planFile(), ConfigFiles.toJson(new Plan(Plan.VERSION, processes)));
    return requests;
  }

  private List<String> jvmOptions(ProcessPlan process, int cores, int memoryGb) {
    List<ProcessPlan> together =
        processes.stream().filter(other -> other.machine().equals(process.machine())).toList();
    return new JvmOptions(Machine.of(process.machine(), cores, memoryGb, ""), together, _ -> 1)
        .unpacked(process, 0);
  }

  private JoinRequest requestTo(Introduction parent) {
    return new JoinRequest(
        PublicFiles.VERSION,
        parent.ledger(),
        name.value(),
        Json.name(role),
        parents.depthsUnder(parent),
        parents.ladder(),
        contact);
  }

  Contact contact() {
    return contact;
  }
}
