package org.tidewater.ledger.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Each release wrote the same messages as the one before, and then those that it had added. */
class OldMessagesTest {
  private static final Path SAMPLES = Path.of("src/test/samples");
  private static final Path TODAYS = Path.of("../protocol/src/test/samples/messages-4.bin");

  @Test
  void everyMessageInAnOldOutboxStillMeansTheSame() throws IOException {
    List<Message> todays = new ByteReader(Files.readAllBytes(TODAYS)).readList(MessageCodec::read);
    List<Message> third = migrated(3, "messages-3.bin");
    List<Message> second = migrated(2, "messages-2.bin");
    List<Message> first = migrated(1, "messages.bin");
    assertThat(third).hasSize(22).isEqualTo(todays.subList(0, third.size()));
    assertThat(second).isEqualTo(third.subList(0, third.size() - 2));
    assertThat(first).hasSizeGreaterThan(13).isEqualTo(second.subList(0, first.size()));
  }

  private static List<Message> migrated(int version, String file) throws IOException {
    Transcript old = new Transcript(version, open(file), new ByteWriter());
    old.list(() -> OldLinks.message(old)).in().expectEnd();
    return new ByteReader(old.out().toArray()).readList(MessageCodec::read);
  }

  private static ByteReader open(String file) throws IOException {
    return new ByteReader(Files.readAllBytes(SAMPLES.resolve(file)));
  }
}
