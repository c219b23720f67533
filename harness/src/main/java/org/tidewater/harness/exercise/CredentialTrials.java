package org.tidewater.harness.exercise;

import java.io.IOException;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;

/** Issues credentials for a sub-tree, tries them at every replica, revokes them and tries again. */
final class CredentialTrials {
  private static final long PATIENCE_MILLIS = 20_000;
  private static final long MEAN_PAUSE_MILLIS = 1_500;

  private final RecordingClient caller;
  private final String tokenWord;
  private int issued;

  /** Every token holds {@code tokenWord}, so that one search finds any of them. */
  CredentialTrials(RecordingClient caller, String tokenWord) {
    this.caller = caller;
    this.tokenWord = tokenWord;
  }

  void next(SplittableRandom random) throws IOException, InterruptedException {
    int number = ++issued;
    Instant end = RecordingClients.inMillis(PATIENCE_MILLIS);
    String top = caller.accounts().groups().get(1);
    if (OrderSender.insist(
                end, () -> caller.issue(caller.anywhere(random), name(number), top, token(number)))
            .call()
            .error()
        != null) {
      return;
    }
    tryEverywhere(number, random);
    OrderSender.insist(end, () -> caller.revoke(caller.anywhere(random), name(number)));
    tryEverywhere(number, random);
    Thread.sleep(random.nextLong(2 * MEAN_PAUSE_MILLIS));
    // An old one, which may since have been through snapshots, failovers and lost disks.
    tryEverywhere(random.nextInt(1, number + 1), random);
  }

  private void tryEverywhere(int number, SplittableRandom random)
      throws IOException, InterruptedException {
    boolean inside = random.nextInt(4) > 0;
    boolean write = random.nextBoolean();
    String account = inside ? caller.accounts().ample().getFirst() : caller.accounts().thin();
    JobGroup.forEach(
        caller.replicas(),
        replica ->
            () ->
                caller.present(
                    replica,
                    name(number),
                    token(number),
                    inside,
                    client -> use(client, account, write)));
  }

  /** The account is open already, so the write changes nothing. */
  private static CompletableFuture<Object> use(LedgerClient client, String account, boolean write) {
    return CompletableFuture.anyOf(
        write ? client.open(account) : client.balances(BalanceRequest.TOTALS.withAccount(account)));
  }

  private String name(int number) {
    return caller.accounts().marker() + "-key-" + number;
  }

  private String token(int number) {
    return tokenWord + "-" + number;
  }
}
