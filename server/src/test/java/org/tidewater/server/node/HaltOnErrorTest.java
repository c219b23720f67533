package org.tidewater.server.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;

/** Wherever an Error strikes a node's process, the process halts and its log says why. */
class HaltOnErrorTest {
  enum Place {
    TASK,
    TIMER,
    LISTENER,
    OTHER_THREAD
  }

  @ParameterizedTest
  @EnumSource
  void halts(Place place, @TempDir Path folder) throws Exception {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Stricken.class.getName(),
                place.name())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(60, SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(70);
      assertThat(Files.readString(log)).contains("halted", "no direct memory");
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Stricken {
    private Stricken() {}

    public static void main(String[] arguments) {
      NodeMain.haltOnAnyError();
      EventLoop loop = new EventLoop("loop", new SystemClock(), NodeMain::halt);
      Runnable strike =
          () -> {
            throw new OutOfMemoryError("no direct memory");
          };
      switch (Place.valueOf(arguments[0])) {
        case TASK -> loop.post(strike);
        case TIMER -> {
          var _ = loop.executor().schedule(strike, 1, MILLISECONDS);
        }
        case LISTENER -> {
          var _ = loop.executor().submit(() -> {}).addListener(_ -> strike.run());
        }
        case OTHER_THREAD -> Thread.ofVirtual().start(strike);
      }
    }
  }
}
