package org.tidewater.cli.local;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.Set;
import java.util.TreeSet;

/**
 * A shell that kills this JVM's nodes, paused ones too, when its pipe from this JVM closes. That
 * happens however this JVM ends, which no shutdown hook can say.
 */
final class Reaper implements Closeable {
  private static final String SCRIPT =
      "trap '' HUP INT TERM; pids=; while read -r line; do pids=$line; done;"
          + " [ -z \"$pids\" ] || kill -9 $pids";

  private final Process shell;
  private final Set<Long> pids = new TreeSet<>();

  Reaper() throws IOException {
    shell =
        Launcher.inOwnSession("sh", "-c", SCRIPT)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
  }

  synchronized void watch(ProcessHandle process) {
    pids.add(process.pid());
    tell();
    // Forgotten at once, because the system may give its number to another process.
    var _ = process.onExit().thenRun(() -> forget(process));
  }

  /** Lets every process live on. */
  synchronized void release() {
    pids.clear();
    tell();
  }

  @Override
  public void close() throws IOException {
    release();
    shell.getOutputStream().close();
    shell.onExit().join();
  }

  private synchronized void forget(ProcessHandle process) {
    if (pids.remove(process.pid())) {
      tell();
    }
  }

  private void tell() {
    OutputStream pipe = shell.getOutputStream();
    try {
      pipe.write(
          pids.stream().map(String::valueOf).collect(joining(" ", "", "\n")).getBytes(US_ASCII));
      pipe.flush();
    } catch (IOException shellIsGone) {
      // Closing the network and the shutdown hook still stop its processes.
    }
  }
}
