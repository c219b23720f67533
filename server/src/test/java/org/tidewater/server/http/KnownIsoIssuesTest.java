package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.api.json.InstructionRequest;

/** Open bugs of the ISO 20022 link. Each test asserts what ought to happen. */
class KnownIsoIssuesTest extends WithClient {
  @Test
  @ExpectedToFail(value = "overtaken-release-lifts-hold", withExceptions = AssertionError.class)
  void aReleaseWithNoCreationTimeDoesNotLiftTheHoldThatOvertookIt() throws Exception {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();
    assertThat(send(IsoRequests.hold("m-1", "in", "a", true))).contains("<Cmpltd");
    String heldUp = IsoRequests.hold("m-2", "in", "a", false);
    assertThat(send(IsoRequests.hold("m-3", "in", "a", true))).contains("<Cmpltd");

    send(heldUp);

    assertThat(client.lookUp("in").join().held()).isTrue();
  }

  private String send(String request) throws Exception {
    return rig.send(OPERATOR, "POST", "messages", request.split(" ", 2)[1]).body();
  }
}
