package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.ledger.config.Limits;

/** A client with tens of thousands of instructions under way. */
class BusyClientTest extends WithClient {
  /** The client's time stands still. After 150 ms it would open another to ask for a card. */
  @Test
  void takesMoreConnectionsOnlyWhileMuchIsUnanswered() throws Exception {
    rig.close();
    rig = new ApiRig(folder, Limits.DEFAULT, new Connector(new StillLoop()));
    client = rig.connector.client(rig.profile());
    client.open(List.of("a", "b")).join();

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

  @Test
  void aPageOfEventsThatTakesManyTurnsIsStillFull() {
    issue("old", 10_000).join();

    assertThat(client.events(7, 9_000).join().events().stream().map(Outcome::event))
        .isEqualTo(LongStream.rangeClosed(8, 9_007).boxed().toList());
  }

  @Test
  void whileReadersWaitOnlyOneStreamOfAClientsOwnNewEventsFlows() {
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    HttpApi api = rig.api(List.of(replica), Long.MAX_VALUE);
    String follow = head("GET events/stream?after=0", ApiRig.OPERATOR);
    List<EmbeddedChannel> streams = List.of(rig.connect(api, follow), rig.connect(api, follow));
    replica.turn();
    for (EmbeddedChannel stream : streams) {
      stream.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      stream.runPendingTasks();
    }
    EmbeddedChannel reader = rig.connect(api, "");
    replica.duringRead = () -> reader.advanceTimeBy(50, TimeUnit.MILLISECONDS);
    String read = head("GET balances?consistency=as_it_stands", ApiRig.OPERATOR);
    BareConnections.send(reader, read + read);

    issue("new", 3_000).join();
    replica.duringRead = () -> {};
    replica.turn();
    streams.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(replies(reader)).containsOnlyOnce("200 OK");
    assertThat(replies(streams.getFirst())).contains("id: 3000\n");
    assertThat(replies(streams.getLast())).doesNotContain("id: 1\n");

    reader.advanceTimeBy(200, TimeUnit.MILLISECONDS);
    reader.runPendingTasks();
    streams.getLast().runPendingTasks();
    assertThat(replies(reader)).contains("200 OK");
    assertThat(replies(streams.getLast())).contains("id: 3000\n");
  }

  @Test
  void whileReadersWaitAClientsOwnStreamFallsNoFurtherBehind() {
    issue("old", 2_000).join();
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    HttpApi api = rig.api(List.of(replica), Long.MAX_VALUE);
    EmbeddedChannel stream = rig.connect(api, head("GET events/stream?after=0", ApiRig.OPERATOR));
    replica.turn();
    EmbeddedChannel reader = rig.connect(api, "");
    replica.duringRead = () -> reader.advanceTimeBy(50, TimeUnit.MILLISECONDS);
    String read = head("GET balances?consistency=as_it_stands", ApiRig.OPERATOR);
    BareConnections.send(reader, read + read);
    stream.runPendingTasks();
    assertThat(replies(stream)).contains("id: 500\n").doesNotContain("id: 501\n");

    issue("new", 700).join();
    replica.turn();
    stream.runPendingTasks();

    assertThat(replies(stream)).contains("id: 1200\n").doesNotContain("id: 1201\n");
  }

  private CompletableFuture<List<ItemResult<Receipt>>> issue(String prefix, int count) {
    return client.issue(
        IntStream.range(0, count)
            .mapToObj(n -> SupplyRequest.of(prefix + "-" + n, "a", SHARES, 1))
            .toList());
  }
}
