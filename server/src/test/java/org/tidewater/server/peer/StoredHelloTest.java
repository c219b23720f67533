package org.tidewater.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.HostId;

/** The greeting as 0.5.0 sent it. */
class StoredHelloTest {
  private static final String BODY = "00000003612d30" + "00000003622d31" + "000000026666" + "0102";

  @Test
  void itStillMeansTheSame() {
    assertThat(Hello.decode(HexFormat.of().parseHex("01" + BODY)))
        .isEqualTo(new Hello(new HostId("a-0"), new HostId("b-1"), "ff", 1, 2));
  }

  @Test
  void oneWithNoLevelsIsRefused() {
    assertThatThrownBy(
            () -> Hello.decode(HexFormat.of().parseHex("01" + BODY.replaceAll("0102$", ""))))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void anotherVersionIsRefused() {
    assertThatThrownBy(() -> Hello.decode(HexFormat.of().parseHex("02" + BODY)))
        .hasMessage("peer protocol has version 2, not 1");
  }
}
