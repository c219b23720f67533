package org.tidewater.cli.membership;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.KeeperSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater join}. */
@Command(
    name = "join",
    description = "Makes a new operator's keys and nodes, and a public request for each parent.")
public final class JoinCommand extends Subcommand {
  private static final int KEEPER_PORT_OFFSET = 1_000;

  @Option(names = "--name", required = true, paramLabel = "NAME", description = "The new ledger's.")
  private String name = "";

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description =
          "institution, custodian or bank. A fund is an institution under an institution.")
  private Role role = Role.INSTITUTION;

  @Option(
      names = "--parent",
      required = true,
      paramLabel = "FILE",
      description = "What 'tidewater introduce' printed at a parent. Give it once for each.")
  private List<Path> parents = List.of();

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "Where each replica runs. It takes PORT (default: 7400) and the next one.")
  private List<String> hosts = List.of();

  @Option(
      names = "--keeper",
      paramLabel = "HOST[:PORT]",
      description =
          "Where its keeper runs, apart from the replicas (default: beside the last, 1000 ports up).")
  private @Nullable String keeper;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A new folder.")
  private Path directory = Path.of("");

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "The address that every process listens on (default: its machine's name).")
  private @Nullable String listen;

  @Option(
      names = "--host-cores",
      paramLabel = "N",
      description = "The cores of each host (default: ${DEFAULT-VALUE}).")
  private int hostCores = 4;

  @Option(
      names = "--host-memory",
      paramLabel = "GB",
      description = "The memory of each host (default: ${DEFAULT-VALUE}).")
  private int hostMemoryGb = 8;

  @Override
  public Integer call() throws IOException {
    List<Introduction> introductions = new ArrayList<>();
    for (Path file : parents) {
      introductions.add(PublicFiles.read(file, Introduction.class, "a parent's introduction"));
    }
    List<Placement> machines = hosts.stream().map(Placement::parse).toList();
    NewOperator operator =
        new NewOperator(new LedgerName(name), role, introductions, machines, listen);
    Address keeperAt =
        keeper == null
            ? machines.getLast().port(KEEPER_PORT_OFFSET)
            : Placement.parse(keeper).first();
    List<Path> requests =
        operator.write(new NetworkFolder(directory), hostCores, hostMemoryGb, keeperAt);
    if (machines.stream().anyMatch(each -> each.first().host().equals(keeperAt.host()))) {
      note(KeeperPlacement.warningFor(name));
    }
    PrintWriter out = out();
    introductions.stream()
        .map(parent -> fingerprint(parent.contact()))
        .distinct()
        .forEach(out::println);
    out.println(fingerprint(operator.contact()));
    out.println("Send each parent its own file, for 'tidewater admit':");
    requests.forEach(file -> out.println("  " + file));
    out.println("Copy each folder in nodes/ to its host, and run there:");
    out.println("  tidewater node --config FOLDER/" + NetworkFolder.CONFIG);
    out.println("Copy the folder in keepers/ to " + keeperAt.host() + ", and run there:");
    out.println("  tidewater keeper --config FOLDER/" + KeeperSettings.FILE);
    out.flush();
    return 0;
  }

  private static String fingerprint(Contact contact) {
    return contact.operator()
        + ": authority SHA-256 "
        + Certificates.fingerprint(contact.authority());
  }
}
