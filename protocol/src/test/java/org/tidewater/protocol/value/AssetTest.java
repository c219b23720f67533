package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class AssetTest {
  @Test
  void everyChangeOfOneCharacterIsJudgedByTheShapeOfACode() {
    for (String sound : List.of("USD", "AAA", "US0378331005", "ZZZZZZZZZZZ9", "AA0000000000")) {
      for (int at = 0; at < sound.length(); at++) {
        for (String put :
            List.of("", "/", "0", "9", ":", "@", "A", "Z", "[", "a", "AA", "\u0660")) {
          check(sound.substring(0, at) + put + sound.substring(at + 1));
        }
      }
    }
  }

  private static void check(String code) {
    if (code.matches("[A-Z]{3}|[A-Z]{2}[A-Z0-9]{9}[0-9]")) {
      assertThat(Asset.of(code).packed()).isEqualTo(Long.parseLong(code, 36));
      assertThat(Asset.of(code).code()).isEqualTo(code);
    } else {
      assertThatIllegalArgumentException().as(code).isThrownBy(() -> Asset.of(code));
    }
  }
}
