package org.tidewater.replica.write;

import java.util.function.LongSupplier;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.log.EntryBody;

/**
 * Tells a ledger how long its leader's syncs take. By lag alone it could not tell slow disks, where
 * more open trades help, from busy processors, where they harm.
 */
public final class SyncGauge {
  /** Quicker syncs, and smaller changes, make no difference to pacing. */
  private static final long STEP_MILLIS = 20;

  private final LongSupplier usualMillis;
  private long loggedMillis;

  public SyncGauge(LongSupplier usualMillis, long loggedMillis) {
    this.usualMillis = usualMillis;
    this.loggedMillis = loggedMillis;
  }

  /** It goes with other work, so an idle ledger still writes nothing. */
  public void contribute(EntryBody body) {
    long usual = usualMillis.getAsLong();
    long millis = usual < STEP_MILLIS ? 0 : usual;
    if (Math.abs(millis - loggedMillis) >= STEP_MILLIS) {
      loggedMillis = millis;
      body.add(new Command.SyncTime(millis));
    }
  }
}
