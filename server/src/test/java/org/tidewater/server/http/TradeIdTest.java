package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** A back office uses one TxId for two equal trades. */
class TradeIdTest extends WithClient {
  @Test
  void anInstructionWithAnotherTradeIdIsNoCopy() throws Exception {
    String plain = IsoRequests.receipt("in", LocalDate.now(ZoneOffset.UTC).plusDays(2).toString());
    String first = plain.replace("<TradDtls>", "<TradDtls><TradId>trade-1</TradId>");
    assertThat(send(first)).contains("<AckdAccptd", "trade-1");

    assertThat(send(first.replace("trade-1", "trade-2"))).contains("<Rjctd");
    assertThat(send(first)).contains("<AckdAccptd", "trade-1");
    assertThat(send(plain)).contains("<AckdAccptd", "trade-1");
  }

  private String send(String request) throws Exception {
    return rig.send(OPERATOR, "POST", "messages", request.split(" ", 2)[1]).body();
  }
}
