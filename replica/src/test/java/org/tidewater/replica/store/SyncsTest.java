package org.tidewater.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.Clock;

class SyncsTest implements Background, Clock {
  private static final long SYNC_MILLIS = 110;

  private final Syncs syncs = new Syncs(this, this, 16 << 10);
  private long nowMillis;
  private FutureTask<?> beside = new FutureTask<>(() -> {}, null);

  @Test
  void aDiskThatStaysSlowDoesNotHoldUpItsLoop() throws IOException {
    syncInTurn(20);
    begin();
    nowMillis += SYNC_MILLIS;
    syncs.collect();

    assertThat(syncs.isIdle()).isFalse();
  }

  @Test
  void butOneThatThenHangsDoes() throws IOException {
    syncInTurn(20);
    begin();
    nowMillis += SYNC_MILLIS + 100;
    syncs.collect();

    assertThat(syncs.isIdle()).isTrue();
  }

  @Test
  void aFewSlowSyncsAreNotUsual() throws IOException {
    syncInTurn(3);

    assertThat(syncs.health().usualSyncMillis()).isZero();
  }

  @Test
  void syncsExcuseARoundTripOnlyWhileOneFollowsAnother() throws IOException {
    syncInTurn(5);
    assertThat(syncs.health().ceaselessSyncMillis()).isEqualTo(SYNC_MILLIS);

    nowMillis += 2 * SYNC_MILLIS;
    assertThat(syncs.health().ceaselessSyncMillis()).isZero();
    syncInTurn(1);
    assertThat(syncs.health().ceaselessSyncMillis()).isZero();
  }

  private void syncInTurn(int times) throws IOException {
    for (int left = times; left > 0; left--) {
      begin();
      beside.run();
      syncs.collect();
    }
  }

  private void begin() throws IOException {
    syncs.batch().writeByte(1);
    syncs.begin(_ -> nowMillis += SYNC_MILLIS, true);
  }

  @Override
  public Job beginAtOnce(Runnable work) {
    beside = new FutureTask<>(work, null);
    return new Job() {
      @Override
      public boolean isDone() {
        return beside.isDone();
      }

      @Override
      public void await() {
        beside.run();
      }
    };
  }

  @Override
  public void execute(Runnable work, Runnable completion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long monotonicMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    return nowMillis;
  }
}
