package org.tidewater.server.peer;

import java.util.function.Consumer;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;

/** All the same holds when a second thread carries the connections, as it does at a root. */
class PeerNetworkOnSocketThreadTest extends PeerNetworkTest {
  @Override
  EventLoop startLoop(Consumer<Throwable> onFailure) {
    return EventLoop.withSocketThread("test", new SystemClock(), onFailure);
  }
}
