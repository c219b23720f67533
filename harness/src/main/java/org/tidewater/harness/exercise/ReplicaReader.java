package org.tidewater.harness.exercise;

import java.util.SplittableRandom;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.protocol.value.Asset;

/** Keeps asking one replica all that a client can ask, whatever is being done to it. */
record ReplicaReader(RecordingClients allClients, RecordingClient caller, int replica) {
  private static final long MEAN_PAUSE_MILLIS = 300;

  void next(SplittableRandom random) throws InterruptedException {
    switch (random.nextInt(10)) {
      case 0, 1 -> caller.query(replica, caller.recentReference(random), false);
      case 2 -> caller.list(replica, Math.max(0, caller.newestEvent() - random.nextInt(10)), 20);
      case 3 -> caller.survey(replica, true);
      case 4, 5 -> caller.read(replica, BalanceRequest.TOTALS.withLevels(1).asItStands());
      default -> caller.read(replica, request(random));
    }
    Thread.sleep(random.nextLong(2 * MEAN_PAUSE_MILLIS));
  }

  private BalanceRequest request(SplittableRandom random) {
    BalanceRequest request = BalanceRequest.TOTALS.withLevels(random.nextInt(6));
    Asset asset =
        RecordingClients.pick(
            RecordingClients.ASSETS.stream()
                .filter(each -> allClients.holders(each).contains(caller))
                .toList(),
            random);
    return switch (random.nextInt(5)) {
      case 0 -> request.withAsset(asset.code());
      case 1 -> request.withTree(asset.tree());
      case 2 -> request.withAccount(RecordingClients.pick(caller.accounts().groups(), random));
      case 3 ->
          request
              .withLevels(0)
              .withAccount(RecordingClients.pick(caller.accounts().leaves(), random));
      default -> request;
    };
  }
}
