package org.tidewater.server.http.connection;

import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.tidewater.server.http.caller.Quota;

/**
 * Bounds one port's connections. A newcomer always gets in, at the cost of whoever holds the most,
 * so neither strangers nor one credential can keep the others out. It is used on the loop.
 */
public final class ConnectionRoom {
  /** No quota covers what a caller with no valid token yet takes of the heap. */
  private static final int MAX_STRANGERS = 1_024;

  private final int capacity;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();

  /** A quota stands for its credential. */
  private final Map<Quota, SequencedSet<Channel>> held = new HashMap<>();

  private final Map<Channel, Quota> holders = new HashMap<>();

  public ConnectionRoom(int capacity) {
    this.capacity = capacity;
  }

  public void enter(Channel channel) {
    if (strangers.size() >= MAX_STRANGERS) {
      evict(strangers.getFirst());
    } else if (strangers.size() + holders.size() >= capacity) {
      evict(largestGroup().getFirst());
    }
    strangers.add(channel);
    var _ = channel.closeFuture().addListener(_ -> leave(channel));
  }

  /** From now on, the connection counts against this credential. */
  void identify(Channel channel, Quota holder) {
    if (strangers.remove(channel)) {
      holders.put(channel, holder);
      held.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(channel);
    }
  }

  private SequencedSet<Channel> largestGroup() {
    return Stream.concat(Stream.of(strangers), held.values().stream())
        .max(Comparator.comparingInt(SequencedSet::size))
        .orElseThrow();
  }

  /** It goes round TLS, whose goodbye would keep the socket for a client that does not read. */
  private void evict(Channel channel) {
    leave(channel);
    var _ = channel.pipeline().firstContext().close();
  }

  private void leave(Channel channel) {
    strangers.remove(channel);
    Quota holder = holders.remove(channel);
    if (holder != null) {
      held.computeIfPresent(
          holder, (_, others) -> others.remove(channel) && others.isEmpty() ? null : others);
    }
  }
}
