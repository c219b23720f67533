package org.tidewater.api.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartsTest {
  @ParameterizedTest
  @CsvSource({"SHORT, remaining", "CANCELLED, cancelled", "EXPIRED, expired"})
  void nothingRemainsOfOneThatEndedBeforeItsFirstPart(InstructionStatus status, String word) {
    Parts none = new Parts("10", "0", "0.00", "100", "5.00", null, null, List.of());

    assertThat(none.text(status)).isEqualTo("0 settled, 100 " + word);
  }
}
