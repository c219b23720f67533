package org.tidewater.api.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.protocol.value.Asset;

class DecimalsTest {
  @ParameterizedTest
  @CsvSource({
    "USD,12.5,1250",
    "USD,0.01,1",
    "USD,7,700",
    "USD,1.2300,123",
    "JPY,500,500",
    "KWD,1.234,1234",
    "US0378331005,100.0,100",
    "USD,92233720368547758.07,9223372036854775807"
  })
  void readsAtTheAssetsScale(String asset, String text, long units) {
    assertThat(Decimals.parse(AssetCodes.parse(asset), text).units()).isEqualTo(units);
  }

  @ParameterizedTest
  @CsvSource({
    "USD,1.005,2 decimals",
    "JPY,1.5,no decimals",
    "US0378331005,0.5,no decimals",
    "USD,92233720368547758.08,at most",
    "USD,-1,digits",
    "USD,+1,digits",
    "USD,1e3,digits",
    "USD,'',digits",
    "USD,.5,digits",
    "USD,5.,digits",
    "USD,1.2.3,digits",
    "USD,'1,000',digits",
    "USD,١٢,digits"
  })
  void refusesAndNeverRounds(String asset, String text, String reason) {
    assertThatThrownBy(() -> Decimals.parse(AssetCodes.parse(asset), text))
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "US0378331006,check digit",
    "us0378331005,capital",
    "ZZZ,ISO 4217",
    "XAU,ISO 4217",
    "usd,ISO 4217",
    "'',an asset is"
  })
  void refusesUnknownAssets(String code, String reason) {
    assertThatThrownBy(() -> AssetCodes.parse(code)).hasMessageContaining(reason);
  }

  @Property(seed = "1")
  void readsWhatItWrites(@ForAll @LongRange(min = 0) long units) {
    for (String code : List.of("JPY", "USD", "KWD", "US0378331005")) {
      Asset asset = AssetCodes.parse(code);
      assertThat(Decimals.parse(asset, Decimals.format(asset, units)).units()).isEqualTo(units);
    }
  }
}
