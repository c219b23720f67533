package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.Secret;
import org.tidewater.server.translate.Orders;

/** ISO 20022 requests that are repeated, held up, put off or overtaken. */
class IsoCopiesTest extends WithClient {
  private final InstructionRequest receipt =
      InstructionRequest.receive("in", Instant.now().plusSeconds(600)).leg(SHARES, 1, "a").build();

  private static String bodyOf(String request) {
    return request.split(" ", 2)[1];
  }

  private String send(String request) throws Exception {
    return rig.send(OPERATOR, "POST", "messages", bodyOf(request)).body();
  }

  @Test
  void aRejectedCancelActsOnlyAsANewTryAndIsThenNeverCalledRejected() throws Exception {
    client.instruct(receipt).join();
    String cancel = IsoRequests.cancel("in", "b");
    assertThat(send(cancel)).contains("<Rjctd", "SAFE");
    client.instruct(receipt.reallocated().with(InstructionField.SECURITIES_ACCOUNT, "b")).join();

    assertThat(send(cancel)).contains("<Rjctd", "REFE");
    assertThat(
            client
                .files()
                .sendMessages(bodyOf(cancel).getBytes(UTF_8), Consistency.FRESH)
                .join()
                .text())
        .contains("<Canc");
    assertThat(send(cancel)).contains("<Canc");
  }

  @Test
  void aCancelIsHeldToTheTermsOfAnInstructionThatCameAfterItsRead() throws Exception {
    ScriptedReplica replica = rig.replicas.getFirst();
    replica.beforeNextWrite.add(
        new Command.Instruct(
            new ClientId("operator"),
            new Reference("in"),
            Orders.settle(receipt),
            new Secret(1, 2, 3, 4)));

    assertThat(send(IsoRequests.cancel("in", "b"))).contains("<Rjctd", "SAFE");
    assertThat(client.lookUp("in").join().status()).isEqualTo(InstructionStatus.PENDING);
  }

  @Test
  void aWaitForApprovalIsNoHoldThatACopyCouldClaim() throws Exception {
    client.issue(SupplyRequest.of("fund", "a", SHARES, 1)).join();
    rig.replicas
        .getFirst()
        .missed
        .add(
            new Approving.SetRule(
                new ApprovalRule(true, true, true, List.of(), new TreeMap<>()), Revision.ANY));
    String ticket = Orders.settle(receipt).ticketFor(new Secret(1, 2, 3, 4).hash()).text();
    client
        .instruct(
            receipt
                .with(InstructionField.SIDE, InstructionRequest.Side.DELIVER)
                .with(InstructionField.TICKET, ticket))
        .join();
    String hold = IsoRequests.hold("m-1", "in", "b", true);
    assertThat(send(hold)).contains("<Rjctd", "SAFE");
    client
        .instruct(
            client
                .lookUp("in")
                .join()
                .instruction()
                .reallocated()
                .with(InstructionField.SECURITIES_ACCOUNT, "b"))
        .join();

    assertThat(client.lookUp("in").join().held()).isTrue();
    assertThat(send(hold)).contains("<Rjctd", "REFE");
  }

  @Test
  void aFileForOtherBooksIsAnErrorAndNoRejection() throws Exception {
    String later = IsoRequests.receipt("new", LocalDate.now(ZoneOffset.UTC).plusDays(2).toString());
    for (String sent : List.of(later, IsoRequests.cancel("in", "a"))) {
      assertThat(
              rig.send(OPERATOR, "POST", "messages", bodyOf(sent), Wire.EPOCH_HEADER, "7").body())
          .startsWith("{\"error\":{\"code\":\"books_lost\"");
    }
    assertThat(
            rig.send(
                    OPERATOR, "POST", "files?format=sese024", bodyOf(later), Wire.EPOCH_HEADER, "7")
                .body())
        .startsWith("{\"error\":{\"code\":\"books_lost\"");
  }

  @Test
  void aFileThatHoldsAndReleasesGetsTheSameAnswersWhenItIsSentAgain() throws Exception {
    client.instruct(receipt).join();
    String file =
        IsoRequests.hold("m-1", "in", "a", true)
            + bodyOf(IsoRequests.hold("m-2", "in", "a", false));

    String first = send(file);
    assertThat(send(file)).isEqualTo(first).contains("<Cmpltd").doesNotContain("<Rjctd");
    assertThat(client.lookUp("in").join().holdRevision()).isEqualTo(2);
  }

  @Test
  void aDrainedLedgerSaysSoUnlessPartOfTheFileHasActed() throws Exception {
    client.instruct(receipt).join();
    client.operator().drain().join();
    String later = IsoRequests.receipt("new", LocalDate.now(ZoneOffset.UTC).plusDays(2).toString());

    assertThat(send(later)).contains("\"draining\"");
    assertThat(send(IsoRequests.cancel("in", "a") + bodyOf(later)))
        .contains("unknown_outcome", "draining");
  }
}
