package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.DESK;
import static org.tidewater.server.http.ApiRig.OPERATOR;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.pass;
import static org.tidewater.server.http.BareConnections.replies;
import static org.tidewater.server.http.BareConnections.send;
import static org.tidewater.server.http.BareConnections.stall;

import com.sun.management.ThreadMXBean;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.config.Limits;
import org.tidewater.server.http.caller.FullRoom;
import org.tidewater.server.http.side.ByteChunks;

/** What Netty's decoder leaves to its user. */
class HttpLimitsTest {
  private static final String ACCOUNT = "{\"account\":\"a\"}";
  private static final String LENGTH = "Content-Length: " + ACCOUNT.length();
  private static final String EXPECT = "Expect: 100-continue";

  private static ApiRig rig;

  private final ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
  private HttpApi api = rig.api(List.of(replica), Long.MAX_VALUE);

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void strangersTakeOnlyEachOthersPlaces() {
    EmbeddedChannel known = connect(head("GET health", DESK));
    List<EmbeddedChannel> strangers = Stream.generate(() -> connect("GET")).limit(10_000).toList();

    assertThat(replies(connect(head("GET health", OPERATOR)))).startsWith("HTTP/1.1 200");
    assertThat(known.isOpen()).isTrue();
    assertThat(strangers.stream().filter(EmbeddedChannel::isOpen).count()).isEqualTo(1_023);
  }

  @Test
  void aFullPortClosesTheOldestConnectionOfWhoeverHoldsTheMost() {
    api = rig.api(List.of(replica), 4);
    EmbeddedChannel modest = connect(head("GET health", OPERATOR));
    List<EmbeddedChannel> greedy =
        Stream.generate(() -> connect(head("GET health", DESK))).limit(5).toList();

    assertThat(replies(connect(head("GET health", OPERATOR)))).startsWith("HTTP/1.1 200");
    assertThat(modest.isOpen()).isTrue();
    assertThat(greedy)
        .map(EmbeddedChannel::isOpen)
        .containsExactly(false, false, false, true, true);
  }

  @Test
  void refusesAHeadOfManySmallFields() {
    String most = head("GET health", DESK, "a:\r\n".repeat(98) + "a:");

    assertThat(replies(connect(most + most))).doesNotContain("HTTP/1.1 400");
    assertThat(replies(connect(most.replaceFirst("\r\na:", "\r\na:\r\na:"))))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void countsHeadsAgainstTheQuotaUntilTheyAreAnswered() {
    String lookUp = head("GET instructions/none", DESK, "Padding: " + "p".repeat(8_000));
    List<EmbeddedChannel> waiting =
        Stream.generate(() -> connect(lookUp.repeat(1_000))).limit(5).toList();

    assertThat(replies(connect(head("GET health", DESK)))).startsWith("HTTP/1.1 429");
    waiting.forEach(EmbeddedChannel::finishAndReleaseAll);
    assertThat(replies(connect(head("GET health", DESK)))).startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "hold?hold_revision=0", "release?hold_revision=0"})
  void countsAnswersToControlsOfBlocksAgainstTheQuota(String control) {
    String reference = control.split("\\?", -1)[0];
    rig.instructLargestBlock(reference);
    EmbeddedChannel channel =
        connect(head("POST instructions/" + reference + "/" + control, OPERATOR).repeat(400));
    ChannelOutboundHandlerAdapter stall = stall(channel);
    replica.turn();
    channel.pipeline().remove(stall);

    String replies = replies(channel);
    assertThat(replies.length()).isLessThan(33 << 20);
    assertThat(replies.startsWith("HTTP/1.1 200") && replies.contains("unknown_outcome")).isTrue();
  }

  @Test
  void aFileInOneByteChunksTakesNoMoreRoomThanItsSize() {
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] file = "0123456".repeat(100_000).getBytes(UTF_8);
    ByteChunks gathered = new ByteChunks();
    long before = thread.getCurrentThreadAllocatedBytes();
    for (int at = 0; at < 600_000; at++) {
      gathered.write(file, at, 1);
    }
    gathered.write(file, 600_000, 100_000);

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * file.length);
    assertThat(Arrays.equals(gathered.take(), file)).isTrue();
  }

  @Test
  void asksForABodyOnlyAfterEarlierReplies() {
    EmbeddedChannel channel =
        connect(head("GET instructions/none", DESK) + head("POST accounts", DESK, LENGTH, EXPECT));
    replica.turn();

    assertThat(replies(channel)).startsWith("HTTP/1.1 404").endsWith("100 Continue\r\n\r\n");
    send(channel, ACCOUNT);
    replica.turn();
    assertThat(replies(channel)).startsWith("HTTP/1.1 200").doesNotContain("close");
  }

  @ParameterizedTest
  @ValueSource(strings = {DESK, "unknown-token"})
  void endsAConnectionWhoseBodyWasNeverAskedFor(String token) {
    EmbeddedChannel channel = connect(head("POST issues", token, LENGTH, EXPECT));
    replica.turn();

    assertThat(replies(channel)).startsWith("HTTP/1.1 40").contains("connection: close");
    pass(channel, 2);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void carriesOutNothingThatFollowsAConnectionsLastRequest() {
    connect(
        head("GET instructions/none", DESK, "Connection: close")
            + head("POST accounts", DESK, LENGTH)
            + ACCOUNT);

    assertThat(replica.submissions).hasValue(0);
  }

  @Test
  void aSlowReaderGetsTheLastReplyBeforeItsConnectionEnds() {
    EmbeddedChannel channel = connect(head("GET health", DESK));
    replies(channel);
    ChannelOutboundHandlerAdapter stall = stall(channel);
    send(channel, "GET /v1/openapi.json HTTP/1.1\r\n\r\n");
    pass(channel, 10);
    assertThat(channel.isOpen()).isTrue();

    channel.pipeline().remove(stall);
    assertThat(replies(channel)).startsWith("HTTP/1.1 200");
    pass(channel, 2);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aClientThatStopsInABodyOrWhoseRepliesAreInTheWayLosesItsConnection() {
    EmbeddedChannel sending = connect(head("POST accounts", DESK, "Content-Length: 99") + "{");
    EmbeddedChannel slow = connect(head("GET health", DESK));
    stall(slow);
    send(slow, head("GET health", DESK));
    EmbeddedChannel idle = connect(head("GET health", DESK));
    EmbeddedChannel full = connect(head("GET health", OPERATOR));
    stall(full);
    // Each head is counted until its reply is taken.
    send(full, head("GET health", OPERATOR, "X-Padding: " + "x".repeat(7_000)).repeat(5_000));
    List<EmbeddedChannel> all = List.of(sending, full, slow, idle);

    all.forEach(channel -> pass(channel, 15));
    assertThat(all).allMatch(EmbeddedChannel::isOpen);
    all.forEach(channel -> pass(channel, 15));
    assertThat(all).map(EmbeddedChannel::isOpen).containsExactly(false, false, true, true);
  }

  @Test
  void aReplyThatFillsTheRoomIsLeftAloneUntilARequestIsRefused() {
    EmbeddedChannel slow = connect(head("GET health", OPERATOR));
    stall(slow);
    send(slow, head("GET health", OPERATOR, "X-Padding: " + "x".repeat(7_000)).repeat(20));

    FullRoom.during(() -> {
      IntStream.range(0, 4).forEach(_ -> pass(slow, 15));
      assertThat(slow.isOpen()).isTrue();

      assertThat(replies(connect(head("GET status", OPERATOR)))).startsWith("HTTP/1.1 429");
      pass(slow, 15);
      assertThat(slow.isOpen()).isFalse();
    });
  }

  @Test
  void refusesADownloadWhoseEndCouldNotBeToldFromABreak() {
    EmbeddedChannel channel = connect(head("GET audit", OPERATOR).replace("1.1", "1.0"));
    replica.turn();

    assertThat(replies(channel)).startsWith("HTTP/1.1 400").contains("needs HTTP/1.1");
  }

  /** An upload is given room by its stated length, so that must be its real one. */
  @ParameterizedTest
  @ValueSource(
      strings = {"Transfer-Encoding: chunked", "Transfer-Encoding: gzip", "Content-Length: 2"})
  void refusesABodyWhoseLengthIsInDoubt(String second) {
    assertThat(replies(connect(head("POST files", DESK, "Content-Length: 1", second))))
        .startsWith("HTTP/1.1 400")
        .contains("connection: close");
  }

  private EmbeddedChannel connect(String text) {
    return rig.connect(api, text);
  }
}
