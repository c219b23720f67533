package org.tidewater.server.http.side;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.DownloadRoom;
import org.tidewater.server.http.connection.HttpConnection;
import org.tidewater.server.http.connection.OpenEndedBody;
import org.tidewater.server.http.connection.Reply;

/**
 * A reply of any length, written by a thread of its own that keeps only a few pieces ahead of the
 * socket. A failure before the first piece is an ordinary error. A later one closes the connection
 * without the last chunk, which every HTTP client reports.
 */
public final class DownloadReply implements OpenEndedBody {
  public static final String BINARY = "application/octet-stream";

  private static final int PIECE_BYTES = 64 << 10;

  /** A busy leader sleeps between its beats, and would otherwise pass one piece for each. */
  private static final int PIECES_ON_THEIR_WAY = 8;

  /** A copy that is large enough to matter takes longer than this to arrive and be opened. */
  private static final int WATCH_MILLIS = 20;

  private static final int STALLED_SECONDS = 60;
  private static final ApiError HISTORY_LOST =
      ApiError.of(
          ErrorCode.UNAVAILABLE,
          null,
          "part of this replica's history is damaged, has just expired, or is in an object store that is out; try again");

  /** Writes the body. It runs off the loop, so it must not touch the ledger. */
  public interface Source {
    void writeTo(OutputStream out) throws IOException;
  }

  private final Caller caller;
  private final Reply reply;
  private final Channel channel;
  private final String contentType;
  private final String fileName;
  private final CompletableFuture<HttpConnection> opened = new CompletableFuture<>();
  private final Queue<CompletableFuture<Boolean>> onTheirWay = new ArrayDeque<>();
  private boolean begun;

  /** {@code fileName} must need no quoting. */
  public DownloadReply(Caller caller, Reply reply, String contentType, String fileName) {
    this.caller = caller;
    this.reply = reply;
    this.channel = reply.channel();
    this.contentType = contentType;
    this.fileName = fileName;
  }

  /**
   * Sends from a frozen ledger. Throws if the replica or the caller has too many downloads already.
   */
  public void send(Source source) {
    send(caller.replica().inspect().usedBytes(), source);
  }

  /** The same for a source that reads only the disk, and so keeps nothing in memory. */
  public void sendFromDisk(Source source) {
    send(0, source);
  }

  private void send(long frozenBytes, Source source) {
    reply.requireChunks();
    DownloadRoom room = caller.ledger().downloads();
    DownloadRoom.Place place = room.enter(caller, frozenBytes, this::breakOff);
    Future<?> watch =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::makeWayForCopies, WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
    Thread writer =
        Thread.ofPlatform()
            .daemon()
            .name("download")
            .start(() -> {
              SideWork.DOWNLOADS.incrementAndGet();
              try {
                write(source);
              } finally {
                SideWork.DOWNLOADS.decrementAndGet();
                watch.cancel(false);
                onLoop(() -> room.leave(place));
              }
            });
    // A search that finds nothing to send would not notice that its client has gone.
    var _ = channel.closeFuture().addListener(_ -> writer.interrupt());
  }

  private void makeWayForCopies() {
    long copyBytes = caller.replica().isCopying() ? caller.replica().inspect().usedBytes() : 0;
    caller.ledger().downloads().makeWayForCopies(copyBytes);
  }

  private void breakOff() {
    var _ = channel.close();
  }

  private void write(Source source) {
    try {
      OutputStream out = new BufferedOutputStream(new Chunks(), PIECE_BYTES);
      source.writeTo(out);
      out.flush();
      pass(LastHttpContent.EMPTY_LAST_CONTENT);
      awaitAllBut(0);
      var _ = channel.close();
    } catch (IOException _) {
      breakOff(); // The client has gone, stalled, or lost its credential.
    } catch (RuntimeException e) {
      if (channel.isActive()) {
        onLoop(() -> fail(e));
      }
    }
  }

  /** The reply logs what is unexpected, and can give an error only if nothing has been sent. */
  private void fail(RuntimeException cause) {
    reply.guard(() -> {
      throw cause instanceof PageLostException ? new ApiException(HISTORY_LOST) : cause;
    });
  }

  @Override
  public void start(HttpConnection connection) {
    opened.complete(connection);
  }

  private void pass(HttpContent content) throws IOException {
    if (!begun) {
      begun = true;
      onLoop(() -> {
        reply
            .headers()
            .set(HttpHeaderNames.CONTENT_DISPOSITION, "attachment; filename=" + fileName);
        reply.chunked(this, contentType);
      });
    }
    HttpConnection connection = await(opened);
    CompletableFuture<Boolean> taken = new CompletableFuture<>();
    onLoop(() -> {
      if (caller.isRevoked()) {
        breakOff(); // No later piece may follow a gap.
        taken.complete(false);
      } else {
        var _ = connection.send(content).addListener(sent -> taken.complete(sent.isSuccess()));
      }
    });
    onTheirWay.add(taken);
    awaitAllBut(PIECES_ON_THEIR_WAY - 1);
  }

  private void awaitAllBut(int pieces) throws IOException {
    while (onTheirWay.size() > pieces) {
      if (!await(onTheirWay.remove())) {
        throw new IOException("the client takes no more");
      }
    }
  }

  private static <T> T await(CompletableFuture<T> step) throws IOException {
    try {
      return step.get(STALLED_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw new IOException("the client takes no more", e);
    }
  }

  private void onLoop(Runnable step) {
    if (!channel.eventLoop().isShuttingDown()) {
      channel.eventLoop().execute(step);
    }
  }

  private final class Chunks extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (length > 0) {
        pass(new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)));
        SideWork.rest();
      }
    }
  }
}
