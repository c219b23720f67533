package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;

/** A client with tens of thousands of instructions under way. */
class BusyClientTest extends WithClient {
  @Test
  void takesMoreConnectionsOnlyWhileMuchIsUnanswered() throws InterruptedException {
    for (int batch = 0; batch < 4; batch++) {
      issue("calm" + batch, 1_000).join();
    }
    assertThat(rig.connections).hasValue(1);

    ScriptedReplica replica = rig.replicas.getFirst();
    int before = replica.submissions.get();
    replica.slow = true;
    var calls = IntStream.range(0, 20).mapToObj(batch -> issue("busy" + batch, 1_000)).toList();
    while (replica.submissions.get() < before + calls.size()) {
      Thread.sleep(5);
    }
    replica.slow = false;

    assertThat(rig.connections).hasValue(4);
    calls.forEach(call -> assertThat(call.join()).allMatch(result -> result.orThrow().created()));
  }

  @Test
  void aStreamGetsAllThatEndedInOneTurn() {
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    EmbeddedChannel channel =
        rig.connect(replica, head("GET events/stream?after=0", ApiRig.OPERATOR));
    replica.turn();
    channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();

    issue("one-turn", 3_000).join();
    replica.turn();
    channel.runPendingTasks();

    assertThat(replies(channel)).contains("id: 1\ndata: {\"event\":1,", "}\n\nid: 3000\ndata: {");
  }

  private CompletableFuture<List<ItemResult<Receipt>>> issue(String prefix, int count) {
    return client.issue(
        IntStream.range(0, count)
            .mapToObj(n -> SupplyRequest.of(prefix + "-" + n, "a", SHARES, 1))
            .toList());
  }
}
