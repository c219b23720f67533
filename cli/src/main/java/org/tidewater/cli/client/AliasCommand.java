package org.tidewater.cli.client;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.files.iso.Aliases;
import org.tidewater.ledger.command.AccountPath;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "alias",
    description = "Prints the short id by which ISO 20022 can name an account. Needs no network.")
public final class AliasCommand extends Subcommand {

  @Parameters(arity = "1..*", paramLabel = "ACCOUNT", description = "An account's whole path.")
  private List<String> accounts = new ArrayList<>();

  @Override
  public Integer call() {
    try {
      List<AccountPath> paths = accounts.stream().map(AccountPath::new).toList();
      paths.forEach(path -> out().println(Aliases.of(path.value())));
    } catch (IllegalArgumentException e) {
      throw misuse(String.valueOf(e.getMessage()));
    }
    return 0;
  }
}
