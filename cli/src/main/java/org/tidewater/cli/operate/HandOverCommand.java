package org.tidewater.cli.operate;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Done;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "hand-over",
    description = {"Has another replica lead the ledger.", "Needs an operator's credential."})
public final class HandOverCommand extends LedgerCommand {
  @Option(
      names = "--to",
      paramLabel = "N",
      description = "The new leader, counted from 0 (default: the follower that has applied most).")
  private @Nullable Integer successor;

  @Override
  protected void checkOptions() {
    refuseIdle("here; --to names the new leader", "--replica");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    client.operator().condition().join(); // Says so at once if the credential is not enough.
    try (ReplicaGroup group = new ReplicaGroup(readProfile(), new Polling(timeout()))) {
      int to = successor != null ? successor : group.bestSuccessor();
      if (to < 0 || to >= group.size()) {
        throw misuse("--to is from 0 to " + (group.size() - 1));
      }
      group.handOver(to);
      print(new Done(true), "replica " + to + " leads " + group);
      return true;
    }
  }
}
