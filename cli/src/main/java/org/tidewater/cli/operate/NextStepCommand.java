package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.Survey;
import org.tidewater.cli.runbook.AfterLoss;
import org.tidewater.cli.runbook.CommandLines;
import org.tidewater.cli.runbook.Outage;
import org.tidewater.cli.runbook.Step;
import org.tidewater.protocol.value.LedgerName;
import picocli.CommandLine.Command;

@Command(
    name = "next-step",
    description = {
      "Says what to do next after a disaster, with the commands to run. It changes nothing.",
      "Exits 0 if nothing is left to do. Needs an operator's token from credentials.json."
    })
public final class NextStepCommand extends LedgerCommand {
  @Override
  protected void checkOptions() {
    refuseIdle("here, since every replica is asked", "--replica");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    List<Step> steps = steps(client, readProfile());
    for (int place = 0; place < steps.size(); place++) {
      Step step = steps.get(place);
      String heading = step.isDone() ? "" : place == 0 ? "Next: " : "\nThen: ";
      print(step.document(), heading + step.text());
    }
    return steps.getFirst().isDone();
  }

  private List<Step> steps(LedgerClient client, ClientProfile profile) throws IOException {
    LedgerName ledger = new LedgerName(profile.ledger());
    CommandLines lines =
        new CommandLines(profile.ledger(), localFolder().orElse(null), givenProfile().orElse(null));
    Outage outage = new Outage(lines, hasKeeper(ledger));
    try (Survey survey = new Survey(Map.of(ledger, profile))) {
      GroupStatus group = requireNonNull(survey.askPatiently(List.of(ledger)).get(ledger));
      if (group.answers().isEmpty()) {
        requireSilence(survey, ledger, profile.addresses().size());
      }
      IntFunction<Condition> conditionAt =
          replica -> survey.client(ledger, replica).operator().condition().join();
      LedgerStatus leader = group.leader().orElse(null);
      if (leader == null || !group.isServing()) {
        return List.of(outage.withoutLeader(group, conditionAt));
      }
      Step blocking = outage.atLeader(conditionAt.apply(leader.replica()), leader.replica());
      if (blocking != null) {
        return List.of(blocking);
      }
      Condition fresh = client.operator().freshCondition().join();
      return new AfterLoss(lines, fresh, client.approvals().rule().join().rule().on())
          .steps(
              group,
              client.credentials().list().join().credentials(),
              client.operator().suspense(null).join(),
              profile.epoch());
    }
  }

  /** A replica that refuses the token is running, and must not be taken for lost. */
  private static void requireSilence(Survey survey, LedgerName ledger, int replicas) {
    for (int replica = 0; replica < replicas; replica++) {
      ApiError error =
          survey
              .client(ledger, replica)
              .status(false)
              .handle((_, failure) -> failure == null ? null : ApiException.errorOf(failure))
              .join();
      if (error != null && error.code() != ErrorCode.UNAVAILABLE) {
        throw new ApiException(error);
      }
    }
  }

  private boolean hasKeeper(LedgerName ledger) throws IOException {
    if (localFolder().isEmpty()) {
      return false;
    }
    NetworkFolder folder = new NetworkFolder(localFolder().orElseThrow());
    for (ProcessPlan process : folder.readPlan().processes()) {
      if (process.ledgers().contains(ledger)) {
        return folder.keeperOf(process) != null;
      }
    }
    return false;
  }
}
