package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class CurrencyScalesTest {
  /** The sample is what release 0.1.0 took from JDK 25: a scale, then its currencies. */
  @Test
  void noStoredAmountHasChangedItsMeaning() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("src/test/samples/currency-scales.txt"));
    assertThat(lines).hasSize(4);
    for (String line : lines) {
      List<String> words = List.of(line.split(" ", -1));
      for (String code : words.subList(1, words.size())) {
        assertThat(CurrencyScales.ALL)
            .containsEntry(Asset.of(code), Integer.valueOf(words.getFirst()));
      }
    }
  }
}
