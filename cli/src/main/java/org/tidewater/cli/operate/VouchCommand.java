package org.tidewater.cli.operate;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Lets a restarted replica go on, although a peer or a parent that it waits for is gone.",
      "Also lets a ledger go on if a parent's clocks are wrong.",
      "Needs an operator's credential."
    })
public final class VouchCommand extends LedgerCommand {
  @Option(
      names = "--disk-is-current",
      description = "Your word that this is the very disk that the replica last wrote to.")
  private boolean confirmed;

  @Option(
      names = "--clocks-are-right",
      description = "Your word that this ledger's clocks are right, and a parent's are behind.")
  private boolean clocks;

  @Option(
      names = "--accept-local-loss",
      description = "Gives up the work that every disk lacks, with the precautions of a restore.")
  private boolean lossAccepted;

  @Option(names = "--funds", paramLabel = "N", description = FundCounts.HELP)
  private @Nullable Integer funds;

  @Override
  protected boolean run(LedgerClient client) {
    require(lossAccepted || funds == null, "--funds needs --accept-local-loss");
    if (clocks) {
      require(!confirmed && !lossAccepted, "vouch for the disk and for the clocks one at a time");
      print(client.vouchForClocks().join(), "the ledger goes by its own clocks");
      return true;
    }
    require(isGiven("--replica"), "name the replica with --replica");
    LedgerStatus status = client.status(false).join();
    String replica = "replica " + status.replica() + " of " + status.ledger();
    if (lossAccepted) {
      if (funds != null) {
        require(status.isLeader(), "give --funds at the leader, which `status` names");
        client.operator().countFunds(funds).join();
      }
      print(client.operator().acceptLoss().join(), replica + " has given up what its disks lack");
      return true;
    }
    Cover cover = status.keeper();
    boolean awaitsParent =
        status.alarms().containsKey("parent_unheard")
            || (cover != null && "referee_silent".equals(cover.obstacle()));
    require(
        !awaitsParent || !status.isCaughtUp() || status.isLeader(),
        "the ledger waits for a parent, so vouch at its leader, which `status` names");
    // One that has caught up may still be withholding a copy of its books.
    if (status.isCaughtUp() && !awaitsParent && !confirmed) {
      print(status, replica + " has caught up, and needs nobody to vouch for it");
      return true;
    }
    if (!confirmed) {
      throw misuse(
          "if the disk of "
              + replica
              + " was wiped, restored or rolled back, vouching for it can lose settled trades."
              + " If it was not, add --disk-is-current");
    }
    print(client.vouchForDisk().join(), "vouched for the disk of " + replica);
    return true;
  }
}
