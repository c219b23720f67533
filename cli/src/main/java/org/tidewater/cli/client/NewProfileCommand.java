package org.tidewater.cli.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.WhoAmI;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "new-profile",
    description = {
      "After a loss, writes a copy of your profile that can instruct again.",
      "The old one stays as it is, so a script that is run again with it still cannot act."
    })
public final class NewProfileCommand extends LedgerCommand {
  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The profile to write. It must be a new file.")
  private Path file = Path.of("");

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    WhoAmI me = client.credentials().whoAmI().join();
    ClientProfile renewed = readProfile().inEpoch(me.epoch());
    if (!Files.exists(file)) {
      renewed.write(file);
    } else if (!holds(renewed)) {
      throw misuse(
          file + " exists, and an old script that names it would act again; give --out a new file");
    }
    print(me, "wrote " + file + ". Whatever is sent with it counts as new");
    return true;
  }

  private boolean holds(ClientProfile wanted) {
    try {
      return ClientProfile.read(file).equals(wanted);
    } catch (IOException _) {
      return false;
    }
  }
}
