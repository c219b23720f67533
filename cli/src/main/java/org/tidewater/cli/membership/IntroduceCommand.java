package org.tidewater.cli.membership;

import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;

@Command(
    name = "introduce",
    description = {
      "Prints the public file that a newcomer needs to join under you.",
      "Needs an operator's credential."
    })
public final class IntroduceCommand extends LedgerCommand {
  @Override
  protected boolean run(LedgerClient client) {
    Introduction introduction = client.membership().introduction().join();
    print(introduction, PublicFiles.toJson(introduction).strip());
    note("authority SHA-256 " + Certificates.fingerprint(introduction.contact().authority()));
    return true;
  }
}
