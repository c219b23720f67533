package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.time.Instant;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.api.json.InstructionRequest;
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
    String path = endpoint.path().replace("{reference}", "r") + "?consistency=";
    String body = endpoint == Endpoint.MESSAGES ? STATUS_QUERY : "";

    var unproved = rig.send(OPERATOR, endpoint.method(), path + "as_it_stands", body);
    var fresh = rig.send(OPERATOR, endpoint.method(), path + "fresh", body);

    assertThat(unproved.statusCode()).as(unproved.body()).isEqualTo(200);
    assertThat(unproved.headers().firstValue(MARK)).contains("as_it_stands");
    assertThat(fresh.headers().firstValue(MARK)).isEmpty();
  }
}
