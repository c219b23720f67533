package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

class KeeperlessAdmissionTest extends WithClient {
  @Test
  void anInstitutionWithNoKeeperAdmitsNoFund() {
    Ledger institution =
        new Ledger(
            new LedgerConfig(
                rig.csd.config().name(),
                Role.INSTITUTION,
                new Branch(new LedgerName("custodian"), 3, List.of()),
                new Branch(new LedgerName("bank"), 3, List.of()),
                null,
                Ladder.DEFAULT,
                Limits.DEFAULT));
    Map<Tree, Integer> depths = Map.of(Tree.SECURITIES, 4, Tree.CASH, 4);
    String body =
        Json.MAPPER.writeValueAsString(
            new JoinRequest(
                1,
                "csd",
                "fund",
                "institution",
                depths,
                Ladder.DEFAULT,
                LoneOperator.requestOf("fund").contact()));

    ScriptedReplica replica = new ScriptedReplica(institution, 0);
    EmbeddedChannel channel =
        rig.connect(
            replica,
            head("POST children", ApiRig.OPERATOR, "Content-Length: " + body.length()) + body);
    replica.turn();

    assertThat(replies(channel)).contains("wrong_parent", "has no keeper");
    assertThat(institution.joined()).isEmpty();
  }
}
