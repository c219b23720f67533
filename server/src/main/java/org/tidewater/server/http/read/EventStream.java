package org.tidewater.server.http.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.view.Events;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Flow;
import org.tidewater.server.http.connection.HttpConnection;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.translate.InstructionViews;

/**
 * One client's outcomes as server-sent events. It reads the ledger only as fast as the socket
 * drains.
 */
public final class EventStream implements Flow {
  private static final int EVENTS_PER_WRITE = 500;
  private static final int MAX_MISSED_HEARTBEATS = 12;
  private static final byte[] HEARTBEAT = ":\n\n".getBytes(UTF_8);

  private final Caller caller;
  private final ClientId client;
  private final Reply reply;
  private @Nullable HttpConnection connection;
  private boolean confirmed;
  private long last;
  private boolean scheduled;
  private int missedHeartbeats;

  EventStream(Caller caller, ClientId client, long after, Reply reply) {
    this.reply = reply;
    this.client = client;
    this.caller = caller;
    this.last = after;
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
        && readOn(1) instanceof Answer.Ok<Events>(Events events)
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
    var _ = opened.channel().closeFuture().addListener(_ -> leave.run());
    pumpLater();
  }

  /** Sends what is new as one write. */
  private void pump() {
    HttpConnection open = requireNonNull(connection);
    if (caller.isRevoked()) {
      open.close();
      return;
    }
    if (!confirmed || !open.channel().isWritable()) {
      return;
    }
    Answer<Events> answer = readOn(EVENTS_PER_WRITE);
    if (!(answer instanceof Answer.Ok<Events>(Events events)) || events.expired()) {
      open.close(); // The client is told why when it resumes.
    } else if (!events.outcomes().isEmpty()) {
      var _ = open.send(new DefaultHttpContent(encode(events.outcomes(), open.channel().alloc())));
      last = events.outcomes().getLast().event();
      if (last < events.last()) {
        pumpLater();
      }
    }
  }

  /** A damaged page ends this stream alone, and its client resumes at another replica. */
  private Answer<Events> readOn(int limit) {
    try {
      return caller.replica().readAsItStands(ledger -> ledger.events(client, last, limit));
    } catch (PageLostException e) {
      return new Answer.Failed<>(Failure.UNAVAILABLE);
    }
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
      var _ = open.send(new DefaultHttpContent(Unpooled.wrappedBuffer(HEARTBEAT)));
    } else if (++missedHeartbeats > MAX_MISSED_HEARTBEATS) {
      open.close();
    }
  }

  private static ByteBuf encode(List<Instruction> outcomes, ByteBufAllocator allocator) {
    ByteBuf out = allocator.buffer(128 * outcomes.size());
    for (Instruction finished : outcomes) {
      ByteBufUtil.writeAscii(out, "id: " + finished.event() + "\ndata: ");
      out.writeBytes(Json.MAPPER.writeValueAsBytes(InstructionViews.outcome(finished)));
      ByteBufUtil.writeAscii(out, "\n\n");
    }
    return out;
  }
}
