package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaiseLimitTest extends WithClient {
  @Test
  void theConditionShowsARaisedLimit() {
    client.operator().raiseLimit("open_instructions", 400_000).join();

    assertThat(client.operator().freshCondition().join().limits())
        .containsEntry("open_instructions", 400_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"limit": "accounts", "value": 1}           | value
          {"limit": "accounts", "value": 99999999999} | value
          {"limit": "accounts"}                       | value
          {"limit": "page_bytes", "value": 32768}     | limit
          {"limit": "memory_mib", "value": 2000000000} | value
          {"value": 3000000}                          | limit
          """)
  void aBadRaiseIsRefusedByField(String body, String field) throws Exception {
    var response = rig.send(OPERATOR, "POST", "limits/raise", body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("\"field\":\"" + field + "\"");
  }
}
