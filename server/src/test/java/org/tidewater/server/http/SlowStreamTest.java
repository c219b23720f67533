package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.pass;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.replica.answer.Failure;

/** A new event stream whose fresh read is slow. The replica answers only when it is turned. */
class SlowStreamTest extends WithClient {
  private ScriptedReplica replica;

  @BeforeEach
  void haveOneEvent() {
    replica = new ScriptedReplica(rig.csd, 0);
    client.credentials().issue("reader", null, CredentialRole.READER, null, "reader").join();
    issue("first");
  }

  @Test
  void beginsEarlyButHasNoEventUntilTheBooksAreFresh() {
    EmbeddedChannel channel = follow(0, "reader");
    assertThat(aSecondOf(channel)).startsWith("HTTP/1.1 200");
    assertThat(aSecondOf(channel)).doesNotContain("data:");

    replica.turn();
    assertThat(aSecondOf(channel)).containsOnlyOnce("id: 1\n").doesNotContain("HTTP");
  }

  @Test
  void holdsAnEventBackUntilItsBooksAreConfirmed() {
    EmbeddedChannel channel = follow(0, "reader");
    replica.turn();
    assertThat(aSecondOf(channel)).contains("id: 1\n");

    replica.unconfirmed = true;
    issue("second");
    replica.turn();
    assertThat(aSecondOf(channel)).doesNotContain("data:");

    replica.unconfirmed = false;
    replica.turn();
    assertThat(aSecondOf(channel)).containsOnlyOnce("id: 2\n");
  }

  @Test
  void givesNoEventToATokenThatWasRevokedElsewhere() {
    replica.missed.add(new Access.Revoke(new CredentialName("reader")));
    assertEndsWithNoEvent();
  }

  @Test
  void endsIfTheBooksCannotBeProvedFresh() {
    replica.failures.add(Failure.NOT_FRESH);
    assertEndsWithNoEvent();
  }

  @Test
  void staysSilentWithoutALeader() {
    replica.connected = false;
    assertThat(aSecondOf(follow(0, ApiRig.OPERATOR))).isEmpty();
  }

  @Test
  void stillSaysThatACursorIsAhead() {
    EmbeddedChannel channel = follow(2, "reader");
    assertThat(aSecondOf(channel)).isEmpty();

    replica.turn();
    assertThat(replies(channel)).contains("cursor_ahead");
  }

  @Test
  void beginsOnceTheBooksHereReachItsCursor() {
    EmbeddedChannel channel = follow(2, "reader");
    assertThat(aSecondOf(channel)).isEmpty();

    issue("second");
    assertThat(aSecondOf(channel)).startsWith("HTTP/1.1 200");
  }

  @Test
  void showsADeskNothingOfAnotherClient() {
    client.credentials().issue("narrow", null, CredentialRole.READER, "b", "narrow").join();
    EmbeddedChannel channel = follow(0, "narrow");
    assertThat(aSecondOf(channel)).isEmpty();

    replica.turn();
    assertThat(replies(channel)).startsWith("HTTP/1.1 403");
  }

  private void assertEndsWithNoEvent() {
    EmbeddedChannel channel = follow(0, "reader");
    String early = aSecondOf(channel) + aSecondOf(channel);
    replica.turn();

    assertThat(early + aSecondOf(channel)).startsWith("HTTP/1.1 200").doesNotContain("data:");
    assertThat(channel.isOpen()).isFalse();
  }

  private EmbeddedChannel follow(long after, String token) {
    return rig.connect(replica, head("GET events/stream?client=operator&after=" + after, token));
  }

  private void issue(String reference) {
    client.issue(SupplyRequest.of(reference, "a", SHARES, 1)).join();
  }

  private static String aSecondOf(EmbeddedChannel channel) {
    pass(channel, 1);
    return replies(channel);
  }
}
