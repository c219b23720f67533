package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Random;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.wire.ByteReader;

class HasherTest {
  @Test
  void itsMacIsTheJdksAtEveryLengthOfUpToThreeBlocks() throws GeneralSecurityException {
    Hasher hasher = new Hasher();
    Random random = new Random(1);
    Mac reference = Mac.getInstance("HmacSHA256");
    for (int length = 0; length < 192; length++) {
      byte[] key = new byte[32];
      byte[] over = new byte[length];
      random.nextBytes(key);
      random.nextBytes(over);
      reference.init(new SecretKeySpec(key, "HmacSHA256"));
      reference.update((byte) 7);

      assertThat(hasher.mac(Secret.read(new ByteReader(key)), (byte) 7, over))
          .isEqualTo(Secret.read(new ByteReader(reference.doFinal(over))));
    }
  }
}
