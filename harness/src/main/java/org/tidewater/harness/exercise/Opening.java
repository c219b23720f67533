package org.tidewater.harness.exercise;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.harness.history.SentOrder;
import org.tidewater.protocol.value.Asset;

/** Opens and funds every account, by issues and transfers that are part of the history. */
record Opening(RecordingClients allClients, List<Asset> witnessAssets) {
  private static final long AMPLE = 1_000_000_000_000L;
  private static final long TIME_ALLOWED_MILLIS = 90_000;

  void run(SplittableRandom random) throws IOException, InterruptedException {
    Instant end = RecordingClients.inMillis(TIME_ALLOWED_MILLIS);
    JobGroup.forEach(allClients.callers().values(), caller -> () -> open(caller, end));
    try (JobGroup jobGroup = new JobGroup()) {
      for (Asset asset :
          Stream.concat(RecordingClients.ASSETS.stream(), witnessAssets.stream()).toList()) {
        SplittableRandom own = random.split();
        jobGroup.start(() -> fund(asset, end, own));
      }
      jobGroup.finish();
    }
  }

  private static void open(RecordingClient caller, Instant end)
      throws IOException, InterruptedException {
    for (String account : caller.accounts().leaves()) {
      ApiError error = OrderSender.insist(end, () -> caller.open(account)).call().error();
      if (error != null) {
        throw new IOException("cannot open an account at " + caller.name() + ": " + error);
      }
    }
  }

  private void fund(Asset asset, Instant end, SplittableRandom random)
      throws IOException, InterruptedException {
    RecordingClient root = allClients.root(asset);
    for (String account : root.accounts().ample()) {
      SupplyRequest issue = SupplyRequest.of(root.newReference(), account, asset, 1_000 * AMPLE);
      OrderSender.submit(root, new SentOrder.Issue(issue), end, random);
    }
    List<PlannedDeal> transfers = new ArrayList<>();
    for (RecordingClient holder :
        witnessAssets.contains(asset) ? allClients.institutions() : allClients.holders(asset)) {
      if (!holder.equals(root)) {
        Map<String, Long> shares = shares(holder.accounts(), asset);
        long total = shares.values().stream().reduce(0L, Long::sum);
        Map<String, Long> source = Map.of(root.accounts().ample().getFirst(), total);
        transfers.add(
            allClients.deal(
                root, holder, caller -> Map.of(asset, caller.equals(root) ? source : shares), end));
        OrderSender.instruct(transfers.getLast(), random);
      }
    }
    for (PlannedDeal transfer : transfers) {
      PlannedDeal.Side buyer = transfer.buyer();
      long leftMillis = Duration.between(Instant.now(), end).toMillis();
      Outcome outcome =
          buyer.outcome().copy().completeOnTimeout(null, leftMillis, TimeUnit.MILLISECONDS).join();
      if (outcome == null || outcome.status() != InstructionStatus.SETTLED) {
        throw new IOException(
            "funding " + buyer.caller().name() + " with " + asset + " did not settle");
      }
    }
  }

  private Map<String, Long> shares(OwnAccounts accounts, Asset asset) {
    if (witnessAssets.contains(asset)) {
      return Map.of(accounts.witness(), AMPLE);
    }
    Map<String, Long> shares =
        new TreeMap<>(Map.of(accounts.thin(), (long) RecordingClients.LARGEST));
    accounts.ample().forEach(account -> shares.put(account, AMPLE));
    return shares;
  }
}
