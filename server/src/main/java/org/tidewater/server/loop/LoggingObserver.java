package org.tidewater.server.loop;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.tidewater.replica.port.Observer;

/** Logs what a host or a keeper reports, and passes a halt on. */
public record LoggingObserver(Logger log, Consumer<Throwable> onHalt, Runnable onSwitch)
    implements Observer {
  public LoggingObserver(Logger log, Consumer<Throwable> onHalt) {
    this(log, onHalt, () -> {});
  }

  @Override
  public void switching() {
    onSwitch.run();
  }

  @Override
  public void notice(String text) {
    log.info("{}", text);
  }

  @Override
  public void warn(String text) {
    log.warn("{}", text);
  }

  @Override
  public void halted(Exception cause) {
    onHalt.accept(cause);
  }
}
