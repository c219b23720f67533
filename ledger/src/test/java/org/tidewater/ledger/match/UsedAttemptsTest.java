package org.tidewater.ledger.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

class UsedAttemptsTest {
  @Test
  void anyNumberUnderOneCutoffAreEachUsedOnceAlsoAfterASnapshot() {
    List<Attempt> attempts =
        LongStream.range(0, 1_000)
            .mapToObj(n -> new Attempt(new HashLock(n / 2, 0, 0, n), new Cutoff(5_000)))
            .toList();
    UsedAttempts used = new UsedAttempts(Salt.NONE);
    assertThat(attempts).allMatch(used::add).noneMatch(used::add);

    UsedAttempts restored = new UsedAttempts(Salt.NONE);
    restored.restore(new ByteReader(bytes(used)));
    assertThat(bytes(restored)).isEqualTo(bytes(used));
    restored.forgetUpTo(4_999);
    assertThat(attempts).noneMatch(restored::add);
    restored.forgetUpTo(5_000);
    assertThat(attempts).allMatch(restored::add);
  }

  private static byte[] bytes(UsedAttempts used) {
    ByteWriter out = new ByteWriter();
    used.freeze().writeTo(out);
    return out.toArray();
  }
}
