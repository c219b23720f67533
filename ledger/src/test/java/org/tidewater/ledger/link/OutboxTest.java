package org.tidewater.ledger.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.table.DamagedMemoryError;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.wire.ByteWriter;

class OutboxTest {
  private final Outbox outbox = new Outbox(_ -> {}, _ -> {}, () -> {});

  @Test
  void itAgreesWithAListWhereverItsRunsEnd() {
    Random random = new Random(1);
    List<Message> list = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      int some = random.nextInt(list.size() + 1);
      int count = random.nextInt(100);
      switch (random.nextInt(4)) {
        case 0 -> {
          for (int i = 0; i < count; i++) {
            list.add(random.nextBoolean() ? new Message.Ping(step) : new Message.Pong(i));
            outbox.add(list.getLast());
          }
        }
        case 1 -> outbox.closeRun();
        case 2 -> {
          outbox.drop(some);
          list.subList(0, some).clear();
        }
        default ->
            assertThat(outbox.copy(some, count))
                .isEqualTo(list.subList(some, Math.min(list.size(), some + count)));
      }
    }
  }

  @Test
  void noMessageLeavesWithADamagedByteOrBound() throws ReflectiveOperationException {
    for (int i = 0; i < 100; i++) {
      outbox.add(new Message.Ping(i));
    }
    outbox.closeRun();
    byte[] bytes = ((ByteWriter) field("bytes")).view().array();
    int[] runs = (int[]) field("runs");
    for (int i = 0; i < 100; i++) {
      int message = i;
      assertNoticed(message, () -> bytes[5 * message + 2] ^= 1);
      // Where the run before ends, and where its own does, and its checksum.
      for (int word : List.of(0, 1, 3, 4, 5)) {
        assertNoticed(message, () -> runs[3 * (message / 64) + word] ^= 1);
      }
    }
  }

  @Test
  void droppingMessagesHidesNoDamagedBound() throws ReflectiveOperationException {
    for (int i = 0; i < 1_000; i++) {
      outbox.add(new Message.Ping(i));
    }
    ((int[]) field("runs"))[3 * 10 + 1] -= 5;

    assertThatThrownBy(() -> outbox.drop(64 * 10)).isInstanceOf(DamagedMemoryError.class);
  }

  private void assertNoticed(int message, Runnable flip) {
    flip.run();
    assertThatThrownBy(() -> outbox.copy(message, 1)).isInstanceOf(DamagedMemoryError.class);
    flip.run();
  }

  private Object field(String name) throws ReflectiveOperationException {
    Field field = Outbox.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(outbox);
  }
}
