package org.tidewater.protocol.message;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.wire.ByteWriter;

/** Runs only when it is named. See docs/reference/formats.md. */
class WriteSamples {
  @Test
  void write() throws IOException {
    ByteWriter out = new ByteWriter().writeList(StoredMessagesTest.todays(), MessageCodec::write);
    Files.createDirectories(StoredMessagesTest.TODAYS_FILE.getParent());
    Files.write(StoredMessagesTest.TODAYS_FILE, out.toArray());
  }
}
