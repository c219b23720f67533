package org.tidewater.server.trust;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.Edition;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.port.HostId;

/** Files that version 1 wrote. Later releases must still read them, and verify their signatures. */
class StoredCardsTest {
  @Test
  void aCardWithAMoveAndAChangeOfAuthorityStillVerifies() throws Exception {
    Contact contact =
        PublicFiles.read(sample("introduction-1.json"), Introduction.class, "one").contact();
    Operator founded =
        Operator.founded(contact.operator(), Certificates.decode(contact.authority()));

    Operator now = founded.updated(Cards.read(sample("cards-1.json")).getFirst());

    assertThat(now.card().number()).isEqualTo(3);
    assertThat(now.authorities()).hasSize(1).doesNotContain(founded.founding());
    assertThat(now.moveOf(new HostId("rig1-4")))
        .contains(new Edition.Move("rig1-4", "127.0.0.1:9106", 1));
  }

  @Test
  void aRequestToJoinIsStillRead() throws Exception {
    JoinRequest request = PublicFiles.read(sample("join-request-1.json"), JoinRequest.class, "one");

    assertThat(request.depths()).isEqualTo(Map.of(Tree.SECURITIES, 3));
    assertThat(request.contact().hostNames()).containsExactly("cedar-0", "cedar-1", "cedar-2");
  }

  private static Path sample(String name) throws URISyntaxException {
    return Path.of(requireNonNull(StoredCardsTest.class.getResource(name)).toURI());
  }
}
