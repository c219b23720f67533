package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.pass;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
