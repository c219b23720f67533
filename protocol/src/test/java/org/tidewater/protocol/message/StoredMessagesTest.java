package org.tidewater.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/** Link messages as an earlier release sent and logged them. */
class StoredMessagesTest {

  static final Path TODAYS_FILE = Path.of("src/test/samples/messages-4.bin");
  static final List<Message> MESSAGES = MessageCodecTest.oneOfEach(new Random(1));

  /** If this fails after a release, raise the links' version. See docs/reference/formats.md. */
  @Test
  void todaysLayoutHasNotChanged() throws IOException {
    assertThat(new ByteReader(Files.readAllBytes(TODAYS_FILE)).readList(MessageCodec::read))
        .isEqualTo(todays());
  }

  static List<Message> todays() {
    List<Message> messages = ofVersionTwo();
    messages.add(new Message.Ping(125, true));
    messages.add(new Message.Pong(300, 200, 100));
    messages.addAll(MessageCodecTest.ofMatching(new Random(1)));
    return messages;
  }

  private static List<Message> ofVersionTwo() {
    List<Message> messages = new ArrayList<>(MESSAGES);
    messages.add(new Message.Allowance(Tree.CASH, 1_000));
    messages.add(new Message.Ping(125));
    messages.add(new Message.Pong(250));
    messages.addAll(MessageCodecTest.ofABid(new Random(1)));
    return messages;
  }
}
