package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.pass;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.InstructionRequest;

/** A read takes its turn some time after its barrier, on books that no peer may have had yet. */
class UnconfirmedBooksTest extends WithClient {
  private ScriptedReplica replica;

  @BeforeEach
  void beUnconfirmed() {
    replica = new ScriptedReplica(rig.csd, 0);
    replica.unconfirmed = true;
  }

  @ParameterizedTest
  @CsvSource({
    "balances, true, 200",
    "balances, false, 503",
    "events, true, 200",
    "events, false, 503",
    "instructions/none, true, 404",
    "instructions/none, false, 503"
  })
  void aFreshAnswerWaitsForThem(String path, boolean sound, int status) {
    EmbeddedChannel channel = rig.connect(replica, head("GET " + path, ApiRig.OPERATOR));
    assertThat(aSecondOf(channel)).isEmpty();

    replica.sound = sound;
    replica.unconfirmed = false;

    assertThat(aSecondOf(channel)).startsWith("HTTP/1.1 " + status);
  }

  @Test
  void aReadThatWaitedLongForItsBarrierDoesNotWaitAsLongAgain() {
    EmbeddedChannel channel = rig.connect(replica, head("GET balances", ApiRig.OPERATOR));
    pass(channel, 3);

    assertThat(aSecondOf(channel)).contains("not_fresh");
  }

  @Test
  void aLookUpThatNoParentAnswersGivesWhatWasConfirmed() {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();
    replica.waitingAbove = true;
    replica.unconfirmed = false;
    EmbeddedChannel channel = rig.connect(replica, head("GET instructions/in", ApiRig.OPERATOR));
    assertThat(aSecondOf(channel)).isEmpty();
    replica.unconfirmed = true;

    pass(channel, 3);

    assertThat(aSecondOf(channel)).startsWith("HTTP/1.1 200").contains("pending");
  }

  @Test
  void theBooksAsTheyStandDoNot() {
    EmbeddedChannel channel =
        rig.connect(replica, head("GET balances?consistency=as_it_stands", ApiRig.OPERATOR));

    assertThat(aSecondOf(channel)).startsWith("HTTP/1.1 200");
  }

  private String aSecondOf(EmbeddedChannel channel) {
    replica.turn();
    pass(channel, 1);
    return replies(channel);
  }
}
