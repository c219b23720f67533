package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.Asset;

/** ISO 20022 requests, at a replica that a test disturbs between a file's steps. */
@Timeout(120)
class MessagesTest {
  private static final Asset SHARES = Asset.of(ApiRig.ISIN);
  private static final String HOLD = "<HldInd><Ind>true</Ind></HldInd>";
  private static final String RELEASE = "<HldInd><Ind>false</Ind></HldInd>";

  @AutoClose private ApiRig rig;
  private LedgerClient client;

  @BeforeEach
  void instruct(@TempDir Path folder) throws Exception {
    rig = ApiRig.ofAnInstitution(folder);
    client = rig.connector.client(rig.profile());
    client.open("a").join();
    Instant deadline = Instant.now().plusSeconds(600);
    for (String reference : List.of("one", "two", "short")) {
      client
          .instruct(
              InstructionRequest.deliver(reference, deadline)
                  .leg(SHARES, 1, "a")
                  .against(Asset.of("USD"), 1)
                  .build())
          .join();
    }
  }

  @Test
  void aReleaseUsesUpItsIdThoughARuleChangesJustBeforeItIsLogged() throws Exception {
    String release = modify("r", "one", RELEASE);
    send(modify("h", "one", HOLD));
    ScriptedReplica replica = rig.replicas.getFirst();
    replica.duringRead = () -> replica.missed.add(new Command.RequireTotals(true, Revision.ANY));
    var _ = rig.send(OPERATOR, "POST", "messages", release);
    replica.duringRead = () -> {};
    assertThat(client.lookUp("one").join().held()).isFalse();
    send(modify("later", "one", HOLD));

    assertThat(send(release)).singleElement().asString().contains("<Rjctd>", "REFE");
    assertThat(client.lookUp("one").join().held()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRequestOfALongerMessageWithAUsedIdActs(boolean inOneFile) throws Exception {
    send(modify("h", "two", HOLD));
    String first = modify("M-1", "one", HOLD);
    String longer =
        first.replace(
            "</ReqDtls>",
            "</ReqDtls><ReqDtls><Ref><AcctOwnrTxId>two</AcctOwnrTxId></Ref>%s</ReqDtls>"
                .formatted(RELEASE));
    if (!inOneFile) {
      send(first);
    }

    assertThat(send(inOneFile ? first + longer : longer).stream().skip(inOneFile ? 1 : 0))
        .hasSize(2)
        .allSatisfy(answer -> assertThat(answer).contains("<Rjctd>", "REFE"));
    assertThat(client.lookUp("two").join().held()).isTrue();
  }

  @Test
  void aSilentParentStopsNoRequestAndFailsOnlyTheQueriesThatNeedIt() throws Exception {
    ScriptedReplica replica = rig.replicas.getFirst();
    replica.cutOffAbove = true;

    List<String> answers =
        send(modify("1", "one", HOLD) + query("one") + query("short") + modify("2", "two", HOLD));

    assertThat(answers).hasSize(4);
    assertThat(answers.get(1)).contains("PREA");
    assertThat(answers.get(2)).contains("QRJT", "as_it_stands").doesNotContain("SttlmSts");
    assertThat(answers.get(3)).contains("<Cmpltd");
    assertThat(client.lookUp("two").join().held()).isTrue();
    replica.cutOffAbove = false;
    assertThat(send(query("short"))).singleElement().asString().contains("LACK");
  }

  @Test
  void aHeaderThatNamesAnotherKindOfMessageStopsItsFile() throws Exception {
    String file =
        modify("h", "one", HOLD)
            .replace("</AppHdr>", "<MsgDefIdr>sese.021.001.06</MsgDefIdr></AppHdr>");

    assertThat(rig.send(OPERATOR, "POST", "messages", file).body())
        .contains("nothing in this file", "MsgDefIdr");
    assertThat(send(file.replace("sese.021", "sese.030")))
        .singleElement()
        .asString()
        .contains("<Cmpltd");
  }

  @Test
  void aHoldIsReadInEachFormThatAnInstructionsIs() throws Exception {
    String file =
        modify("h", "one", "<HldInd>true</HldInd>")
            .replace("<ReqDtls>", "<Id><Id>h</Id></Id><ReqDtls>")
            .replace("</Ref>", "<UnqTxIdr>U</UnqTxIdr></Ref>");

    assertThat(send(file)).singleElement().asString().contains("<Cmpltd");
    assertThat(client.lookUp("one").join().held()).isTrue();
  }

  private List<String> send(String file) throws Exception {
    HttpResponse<String> answer = rig.send(OPERATOR, "POST", "messages", file);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return Writer.messagesOf(answer.body());
  }

  private static String modify(String id, String reference, String change) {
    return """
    <AppHdr><BizMsgIdr>%s</BizMsgIdr></AppHdr>
    <SctiesSttlmCondsModReq>
      <ReqDtls><Ref><AcctOwnrTxId>%s</AcctOwnrTxId></Ref>%s</ReqDtls>
    </SctiesSttlmCondsModReq>
    """
        .formatted(id, reference, change);
  }

  private static String query(String reference) {
    return """
    <SctiesTxStsQry>
      <StsAdvcReqd><Refs><AcctOwnrTxId>%s</AcctOwnrTxId></Refs></StsAdvcReqd>
    </SctiesTxStsQry>
    """
        .formatted(reference);
  }
}
