package org.tidewater.server.http.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.replica.answer.Answer;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.HttpConnection;
import org.tidewater.server.http.connection.OpenEndedBody;
import org.tidewater.server.http.connection.Reply;

/**
 * One client's outcomes or changes as server-sent events. It reads the ledger only as fast as the
 * socket drains.
 */
public final class EventStream<T> implements OpenEndedBody {
  /** A write has this many of a backlog, beside as many as have happened since the last. */
  private static final int BACKLOG_PER_WRITE = 500;

  private static final int MOST_PER_WRITE = 10_000;
  private static final int MOST_BEING_SPELT = 4;
  private static final ByteBufAllocator UNPOOLED = new UnpooledByteBufAllocator(false);
  private static final int MAX_MISSED_HEARTBEATS = 12;
  private static final byte[] HEARTBEAT = ":\n\n".getBytes(UTF_8);

  private final Caller caller;
  private final ClientId client;
  private final EventSource<T> source;
  private final Reply reply;
  private @Nullable HttpConnection connection;
  private boolean confirmed;
  private long last;
  private long newestSeen = Long.MAX_VALUE;

  /** No later event may leave, since no majority is known to have had the books that hold it. */
  private long cleared;

  /** The newest whose confirmation has been asked for. It need not wait for an earlier one's. */
  private long asked;

  private boolean asking;
  private boolean scheduled;
  private boolean waiting;
  private boolean keepsUp;
  private int beingSpelt;
  private int missedHeartbeats;

  EventStream(Caller caller, ClientId client, long after, EventSource<T> source, Reply reply) {
    this.source = source;
    this.reply = reply;
    this.client = client;
    this.caller = caller;
    this.last = after;
    this.cleared = after;
  }

  /** Fresh books have accepted the credential and the cursor, so events may flow. */
  void confirm() {
    confirmed = true;
    if (!reply.isOver()) {
      begin();
    } else if (connection != null) {
      pumpLater();
    }
  }

  /**
   * Confirming can take seconds under a slow leader, and a silent replica looks dead. So the head
   * and the heartbeats do not wait for it, unless the books here give cause to expect a refusal.
   */
  void beginEarlyIfSlow() {
    Runnable review =
        () -> {
          if (reply.isOver()) {
            return;
          }
          if (caller.ledger().hasLeader() && looksAcceptable()) {
            reply.begin(this::begin);
          } else {
            beginEarlyIfSlow();
          }
        };
    var _ = reply.loop().schedule(review, Wire.HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean looksAcceptable() {
    return caller.mayFollow(client, caller.replica().inspect())
        && readOn(1) instanceof Answer.Ok<EventSource.Run<T>>(var events)
        && last <= events.last()
        && !events.expired();
  }

  private void begin() {
    caller.ledger().streams().requireRoom(caller);
    reply.stream(this);
  }

  @Override
  public void start(HttpConnection opened) {
    connection = opened;
    Runnable leave = caller.ledger().streams().enter(caller, this::pump);
    var _ =
        opened
            .channel()
            .closeFuture()
            .addListener(_ -> {
              leave.run();
              caller.ledger().streams().giveWay(client, this);
            });
    pumpLater();
  }

  /**
   * A client's own new events cost in step with its trades, so one of its streams sends that many
   * at once, and never falls further behind. A backlog, or a further copy, is a read like any
   * other.
   */
  private void pump() {
    if (source.mayLead()
        && client.equals(caller.client())
        && caller.ledger().streams().leads(client, this, keepsUp)) {
      write(0);
      if (keepsUp) {
        return;
      }
    }
    if (!waiting) {
      waiting = true;
      caller.ledger().turns().await(reply.loop(), caller.quota().streams(), this::takeTurn);
    }
  }

  private void takeTurn() {
    waiting = false;
    reply.guard(() -> write(BACKLOG_PER_WRITE));
  }

  /** Sends as many events as have happened since the last write, and some of any backlog. */
  private void write(int backlog) {
    HttpConnection open = requireNonNull(connection);
    if (caller.isRevoked()) {
      open.close();
      return;
    }
    if (!confirmed || !open.channel().isWritable() || beingSpelt == MOST_BEING_SPELT) {
      caller.ledger().streams().giveWay(client, this);
      return;
    }
    clear();
    Answer<EventSource.Run<T>> answer = readOn(backlog + newEvents());
    if (!(answer instanceof Answer.Ok<EventSource.Run<T>>(var events)) || events.expired()) {
      open.close(); // The client is told why when it resumes.
      return;
    }
    List<T> due =
        events.items().stream().takeWhile(one -> source.numberOf(one) <= cleared).toList();
    if (!due.isEmpty()) {
      send(due, open);
      last = source.numberOf(due.getLast());
    }
    keepsUp = last >= Math.min(cleared, events.last());
    if (!keepsUp && backlog > 0) {
      pumpLater();
    }
  }

  /** A short run must not overtake a long one that is being spelt. */
  private void send(List<T> run, HttpConnection open) {
    if (beingSpelt == 0 && !(source.mayLead() && reply.spelling().takes(run.size()))) {
      var _ = open.send(new DefaultHttpContent(source.encode(run, open.channel().alloc())));
      return;
    }
    beingSpelt++;
    reply
        .spelling()
        .spell(
            reply,
            // Not from a pool, since a loop that stops would never give it back.
            () -> source.encode(run, UNPOOLED),
            bytes -> {
              var _ = open.send(new DefaultHttpContent(bytes));
              if (beingSpelt-- == MOST_BEING_SPELT) {
                pumpLater();
              }
            });
  }

  /** Has the newest events confirmed, and writes again if that takes time. */
  private void clear() {
    long newest = source.newest(caller.replica().inspect());
    newestSeen = newestSeen == Long.MAX_VALUE ? newest : newestSeen;
    if (newest <= Math.max(asked, cleared)) {
      return;
    }
    asked = newest;
    asking = true;
    caller
        .replica()
        .whenConfirmed(sound -> {
          cleared = sound ? Math.max(cleared, newest) : cleared;
          asked = sound || asked > newest ? asked : cleared;
          if (!asking) {
            pump();
          }
        });
    asking = false;
  }

  /** With a fixed number, a stream would fall behind a ledger whose turns each end more. */
  private int newEvents() {
    int since = Math.clamp(cleared - newestSeen, 0, MOST_PER_WRITE - BACKLOG_PER_WRITE);
    newestSeen = Math.max(newestSeen, cleared);
    return since;
  }

  private Answer<EventSource.Run<T>> readOn(int limit) {
    return caller.read(ledger -> source.after(ledger, last, limit));
  }

  /** After a pause, so that a long backlog cannot keep the loop from its turns. */
  @Override
  public void pumpLater() {
    if (!scheduled) {
      scheduled = true;
      var _ =
          requireNonNull(connection)
              .channel()
              .eventLoop()
              .schedule(
                  () -> {
                    scheduled = false;
                    pump();
                  },
                  1,
                  TimeUnit.MILLISECONDS);
    }
  }

  /** A replica that is cut off goes quiet and then hangs up, so that its client follows another. */
  @Override
  public void heartbeat() {
    HttpConnection open = requireNonNull(connection);
    if (caller.isRevoked()) {
      open.close();
    } else if (caller.ledger().hasLeader()) {
      missedHeartbeats = 0;
      caller.replica().keepUp();
      var _ = open.send(new DefaultHttpContent(Unpooled.wrappedBuffer(HEARTBEAT)));
    } else if (++missedHeartbeats > MAX_MISSED_HEARTBEATS) {
      open.close();
    }
  }
}
