package org.tidewater.cli.client;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.LockPage;
import picocli.CommandLine.Command;

@Command(name = "locks", description = "Lists the trades behind the locked balances.")
public final class LocksCommand extends BookCommand {
  private static final List<String> HEADINGS =
      List.of("ACCOUNT", "ASSET", "CLIENT", "REFERENCE", "DUE", "AMOUNT");

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    LockPage all = client.snapshots().locks(request());
    print(
        all,
        DocumentText.table(
                HEADINGS, all.locks().stream().map(LocksCommand::row).toList(), HEADINGS.size() - 1)
            + caveat());
    return true;
  }

  private static List<String> row(LockPage.Lock lock) {
    return List.of(
        lock.account(),
        lock.asset(),
        requireNonNullElse(lock.client(), "-"),
        requireNonNullElse(
            lock.reference(), lock.hash() == null ? "another desk's" : "hash " + lock.hash()),
        lock.dueAt().toString(),
        lock.amount());
  }
}
