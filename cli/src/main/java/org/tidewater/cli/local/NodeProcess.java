package org.tidewater.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.node.NodeMain;

/** One process of replicas on this machine, through all its lives. */
public final class NodeProcess extends LocalProcess {
  private final ProcessPlan plan;

  /** Each process of the plan, found if an earlier command left it running. */
  static List<NodeProcess> allOf(Plan plan, NetworkFolder folder, Launcher launcher)
      throws IOException {
    Map<Path, ProcessHandle> handStarted = HandStarted.all();
    List<NodeProcess> processes = new ArrayList<>();
    for (ProcessPlan process : plan.processes()) {
      processes.add(new NodeProcess(process, folder.node(process), launcher, handStarted));
    }
    return processes;
  }

  private NodeProcess(
      ProcessPlan plan, Path home, Launcher launcher, Map<Path, ProcessHandle> handStarted)
      throws IOException {
    super(home.resolve(NetworkFolder.CONFIG), "node", NodeMain.class, launcher, handStarted);
    this.plan = plan;
  }

  public ProcessPlan plan() {
    return plan;
  }

  /** It holds replica number {@code plan().replica()} of each. */
  public List<LedgerName> ledgers() {
    return plan.ledgers();
  }

  @Override
  public Address lastAddress() {
    return plan.loops().getLast().api();
  }
}
