package org.tidewater.cli.leave;

import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.client.AnyEpochCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "close",
    description = {
      "Closes the omnibus of a child that has left, if it is empty.",
      "Needs an operator's credential. 'resume --child' opens it again."
    })
public final class CloseChildCommand extends AnyEpochCommand {
  @Option(names = "--child", paramLabel = "NAME", required = true, description = "The child.")
  private String child = "";

  @Override
  protected boolean run(LedgerClient client) {
    client.operator().closeChild(child).join();
    print(client.operator().freshCondition().join(), child + " is closed");
    return true;
  }
}
