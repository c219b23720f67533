package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.client.LedgerCommand;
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

  private List<Step> steps(LedgerClient client, ClientProfile profile) {
    LedgerName ledger = new LedgerName(profile.ledger());
    CommandLines lines =
        new CommandLines(profile.ledger(), localFolder().orElse(null), givenProfile().orElse(null));
    Outage outage = new Outage(lines);
    try (Survey survey = new Survey(Map.of(ledger, profile))) {
      GroupStatus group = requireNonNull(survey.askPatiently(List.of(ledger)).get(ledger));
      LedgerStatus leader = group.leader().orElse(null);
      if (leader == null || !group.isServing()) {
        return List.of(outage.withoutLeader(group));
      }
      Condition now = survey.client(ledger, leader.replica()).operator().condition().join();
      Step blocking = outage.atLeader(now, leader.replica());
      if (blocking != null) {
        return List.of(blocking);
      }
      Condition fresh = client.operator().freshCondition().join();
      return new AfterLoss(lines, fresh)
          .steps(
              group,
              client.credentials().list().join().credentials(),
              client.operator().suspense(null).join(),
              profile.epoch());
    }
  }
}
