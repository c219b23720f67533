package org.tidewater.api.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
  @Property
  void readsWhatTheJdkWrites(@ForAll @LongRange(min = 1, max = 4_000_000_000L) long seconds) {
    assertThat(Times.parse(Instant.ofEpochSecond(seconds).toString()).epochMillis())
        .isEqualTo(seconds * 1_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1970-01-01T00:00:00Z",
        "2030-01-31T17:00:00.001Z",
        "2028-02-29T23:59:59.500Z",
        "2030-01-31T17:00:00.000001Z",
        "1969-12-31T23:59:59.999Z",
        "9999-12-31T23:59:59.999Z",
        "+10000-01-01T00:00:00Z"
      })
  void spellsAMomentAsTheJdkDoes(String text) {
    assertThat(Times.instant(text)).isEqualTo(Instant.parse(text));
    assertThat(Times.format(Instant.parse(text))).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2030-01-31T17:00Z",
        "2030-01-31t18:00:00.0009+01:00",
        "2030-01-31 17:00:00z",
        "2030-01-31T17:00:00-00:00"
      })
  void readsOtherSpellingsOfOneInstant(String text) {
    assertThat(Times.format(Times.parse(text))).isEqualTo("2030-01-31T17:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2030",
        "2030-01-31",
        "2030-01-31T17:00:00",
        "2030-01-31-00:00",
        "2030-01-31T17:00:00Z-00:00",
        "2030-01-31T17:00:00Z.",
        "2030-01-31T17:00:00.",
        "2030-01-31T17:00:00+99:00",
        "2030-01-31T23:59:60Z",
        "2030-02-30T17:00:00Z",
        "2030-01-31T24:00:00Z",
        "2030-01-31T17:00:0xZ"
      })
  void refusesWhatIsNoTime(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Times.parse(text));
  }
}
