package org.tidewater.replica.wire;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Runs only when it is named. See docs/reference/formats.md. */
class WriteSamples {
  @Test
  void write() throws IOException {
    Files.createDirectories(StoredPacketTest.FILE.getParent());
    Files.write(StoredPacketTest.FILE, PacketCodec.encode(PacketCodecTest.oneOfEach()));
  }
}
