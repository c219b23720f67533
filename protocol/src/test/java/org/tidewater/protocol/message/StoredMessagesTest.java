package org.tidewater.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.wire.ByteReader;

/** Link messages as an earlier release sent and logged them. */
class StoredMessagesTest {
  static final Path FILE = Path.of("src/test/samples/messages.bin");
  static final List<Message> MESSAGES = MessageCodecTest.oneOfEach(new Random(1));

  @Test
  void everyMessageStillMeansTheSame() throws IOException {
    assertThat(new ByteReader(Files.readAllBytes(FILE)).ofVersion(1).readList(MessageCodec::read))
        .isEqualTo(MESSAGES);
  }
}
