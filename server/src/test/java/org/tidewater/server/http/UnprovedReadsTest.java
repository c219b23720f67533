package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.Secret;
import org.tidewater.server.http.route.Endpoint;

class UnprovedReadsTest extends WithClient {
  private static final String MARK = "Tidewater-Consistency";
  private static final String STATUS_QUERY =
      """
      <Document xmlns='urn:iso:std:iso:20022:tech:xsd:sese.021.001.06'><SctiesTxStsQry><StsAdvcReqd>
        <Nb><LngNb>sese.024.001.13</LngNb></Nb><Refs><AcctOwnrTxId>r</AcctOwnrTxId></Refs>
      </StsAdvcReqd></SctiesTxStsQry></Document>
      """;

  static Stream<Endpoint> reads() {
    return Arrays.stream(Endpoint.values()).filter(one -> one.parameters().contains("consistency"));
  }

  @ParameterizedTest
  @MethodSource("reads")
  void eachIsMarked(Endpoint endpoint) throws Exception {
    Instant deadline = Instant.now().plusSeconds(600);
    client.instruct(InstructionRequest.receive("r", deadline).leg(SHARES, 1, "a").build()).join();
    boolean namesAnAction = endpoint == Endpoint.ENTITLEMENTS || endpoint == Endpoint.MARKET_CLAIMS;
    if (namesAnAction) {
      announce(deadline);
    }
    String path =
        endpoint.path().replace("{reference}", "r")
            + (namesAnAction ? "?id=div&consistency=" : "?consistency=");
    String body = endpoint == Endpoint.MESSAGES ? STATUS_QUERY : "";

    var unproved = rig.send(OPERATOR, endpoint.method(), path + "as_it_stands", body);
    var fresh = rig.send(OPERATOR, endpoint.method(), path + "fresh", body);

    assertThat(unproved.statusCode()).as(unproved.body()).isEqualTo(200);
    assertThat(unproved.headers().firstValue(MARK)).contains("as_it_stands");
    assertThat(fresh.headers().firstValue(MARK)).isEmpty();
  }

  private void announce(Instant record) throws Exception {
    synchronized (rig.csd) {
      var _ =
          rig.csd.apply(System.currentTimeMillis(), new Command.SealKey(new Secret(1, 2, 3, 4)));
    }
    client.issue(SupplyRequest.of("issue", "a", SHARES, 10)).join();
    String terms =
        """
        {"id": "div", "type": "dividend", "isin": "%s", "currency": "USD", "rate": "1",
         "record_date": "%s", "paying_ledger": "child"}
        """
            .formatted(ApiRig.ISIN, record.truncatedTo(ChronoUnit.SECONDS));
    var answer = rig.send(OPERATOR, "POST", "corporate-actions", terms);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }
}
