package org.tidewater.server.loop;

import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.Slf4JLoggerFactory;
import java.lang.reflect.Proxy;

/**
 * An {@link Error} may strike in the middle of anything, so a process must not outlive one. Netty
 * and futures catch every throwable; whoever is handed one passes it here.
 */
public final class Errors {
  private Errors() {}

  /** Treats an Error, or one that this wraps, as if nothing on this thread had caught it. */
  public static void escalate(Throwable caught) {
    for (Throwable cause = caught; cause != null; cause = cause.getCause()) {
      if (cause instanceof Error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, cause);
        return;
      }
    }
  }

  static Runnable escalating(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        escalate(e);
        throw e;
      }
    };
  }

  /**
   * Netty tells only its log, with a warning, what a task or a listener threw. Call this before any
   * class of Netty's has made its logger.
   */
  public static void escalateWhatNettyLogs() {
    InternalLoggerFactory.setDefaultFactory(
        new InternalLoggerFactory() {
          @Override
          protected InternalLogger newInstance(String name) {
            return watched(((Slf4JLoggerFactory) Slf4JLoggerFactory.INSTANCE).newInstance(name));
          }
        });
  }

  private static InternalLogger watched(InternalLogger log) {
    return (InternalLogger)
        Proxy.newProxyInstance(
            InternalLogger.class.getClassLoader(),
            new Class<?>[] {InternalLogger.class},
            (_, method, arguments) -> {
              if (method.getName().equals("warn")
                  && arguments[arguments.length - 1] instanceof Throwable caught) {
                escalate(caught);
              }
              return method.invoke(log, arguments);
            });
  }
}
