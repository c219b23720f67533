package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.protocol.value.Asset;

/** What a CSV file's quantity means depends on how its ISIN is listed. */
class ListedQuantitiesTest {
  private static final String BOND = "DE0001102580";
  private static final String FUND = "LU0274208692";
  private static final InstrumentList LISTED =
      InstrumentList.NONE.with(
          List.of(
              new Bulletin.Listed(
                  List.of(
                      new Instrument(Asset.of(BOND).withDecimals(2), true),
                      new Instrument(Asset.of(FUND).withDecimals(4), false)),
                  true)));

  @ParameterizedTest
  @CsvSource({"Units, 100", "Shares, 100", "'quantity,Units', '\"100\",\"100\"'"})
  void unitsAreNoFaceAmount(String titles, String cells) {
    assertThatThrownBy(() -> quantity(BOND, "amount," + titles, "99.50," + cells + "\n"))
        .hasMessageContaining("listed by face amount");
    assertThat(quantity(FUND, "amount," + titles, "99.50," + cells + "\n"))
        .isEqualByComparingTo("100");
  }

  @Test
  void aFractionThatMayBeCutIsRefused() {
    assertThatThrownBy(() -> quantity(FUND, "amount,quantity", "99.50,100.1"))
        .hasMessageContaining("cut off");
    assertThat(quantity(FUND, "amount,quantity", "99.50,100.1234"))
        .isEqualByComparingTo("100.1234");
  }

  @ParameterizedTest
  @ValueSource(strings = {"100,25,2500", "100,1234,2500", "100,5,2500", "1,100.25,2500"})
  void aFractionThatMayBeSplitIsRefused(String cells) {
    assertThatThrownBy(() -> quantity(FUND, "quantity,amount,notes", cells + "\n"))
        .hasMessageContaining("runs on");
  }

  @ParameterizedTest
  @ValueSource(strings = {"100,2500,", "100,2500,rush", "100,2500.00,7"})
  void anOrdinaryRowIsNot(String cells) {
    assertThat(quantity(FUND, "quantity,amount,notes", cells + "\n")).isEqualByComparingTo("100");
  }

  private static BigDecimal quantity(String isin, String lastTitles, String lastCells) {
    String file =
        "reference,side,isin,account,currency,deadline,%s\nA,sell,%s,a,USD,2031-03-20T17:00:00Z,%s"
            .formatted(lastTitles, isin, lastCells);
    return new BigDecimal(
        InstructionFile.read(
                "f",
                file.getBytes(UTF_8),
                Conventions.DEFAULT,
                Declared.NOTHING,
                new FileRules(LISTED),
                1)
            .getFirst()
            .instruction()
            .quantity());
  }
}
