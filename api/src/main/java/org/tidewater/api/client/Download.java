package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;

/**
 * A long reply on a connection of its own, which is read only as fast as this stream is. Other
 * replicas are tried until one begins to answer. After that a failure is an {@link IOException}, so
 * a reply that is cut short never looks whole.
 */
final class Download extends InputStream {
  private static final int MOST_PIECES_AHEAD = 32;

  /** A replica may search a long stretch of history and find nothing to send. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  private static final Duration QUIET = Duration.ofSeconds(1);

  private static final ByteBuffer END = ByteBuffer.allocate(0);

  private final Session session;
  private final String path;
  private final long giveUpNanos;
  private final Overtime overtime;
  private final CompletableFuture<InputStream> begun = new CompletableFuture<>();
  private final BlockingQueue<ByteBuffer> pieces = new LinkedBlockingQueue<>();
  private volatile @Nullable Throwable failure;

  /** Of the event loop. */
  private @Nullable Connection connection;

  private int failedAttempts;
  private int frozenAnswers;

  /** Of the thread that reads. */
  private ByteBuffer piece = ByteBuffer.allocate(0);

  private boolean ended;

  private Download(Session session, String path) {
    this.session = session;
    this.path = path;
    this.giveUpNanos = session.nanoTime() + session.options().timeout().toNanos();
    this.overtime = new Overtime(session.longestPatience(false), giveUpNanos);
  }

  /** The stream blocks, so it must not be read on the client's event loop. */
  static CompletableFuture<InputStream> start(Session session, String path) {
    Download download = new Download(session, path);
    session.loop().execute(download::ask);
    return download.begun;
  }

  private void ask() {
    if (session.isClosed()) {
      begun.completeExceptionally(
          new ApiException(ErrorCode.UNAVAILABLE, null, "the client was closed"));
      return;
    }
    connection = session.connect();
    Attempt attempt = new Attempt(session.current(), connection);
    connection.onQuiet(QUIET, attempt::askForLife);
    connection.send(session.request(path, null), attempt);
  }

  @Override
  public int read() throws IOException {
    return awaitBytes() ? Byte.toUnsignedInt(piece.get()) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length > 0 && !awaitBytes()) {
      return -1;
    }
    int count = Math.min(length, piece.remaining());
    piece.get(into, offset, count);
    return count;
  }

  @SuppressWarnings("ReferenceEquality") // END is a marker.
  private boolean awaitBytes() throws IOException {
    while (!piece.hasRemaining() && !ended) {
      try {
        piece = pieces.take();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the download was interrupted");
      }
      ended = piece == END;
      if (!ended && pieces.isEmpty()) {
        session.loop().execute(this::pace);
      }
    }
    if (ended && failure != null) {
      throw new IOException("the download was cut short: " + failure.getMessage(), failure);
    }
    return !ended;
  }

  private void pace() {
    requireNonNull(connection).setReading(pieces.size() < MOST_PIECES_AHEAD);
  }

  @Override
  public void close() {
    if (!session.loop().isShuttingDown()) {
      session
          .loop()
          .execute(() -> requireNonNull(connection).close(new IOException("it was closed")));
    }
  }

  private final class Attempt extends StreamExchange {
    private final int replica;
    private final Connection own;
    private @Nullable LifeProbe probe;

    Attempt(int replica, Connection own) {
      this.replica = replica;
      this.own = own;
    }

    /** A silence means nothing while this side is not reading. */
    void askForLife() {
      if (begun.isDone() && pieces.size() < MOST_PIECES_AHEAD) {
        if (probe == null) {
          probe = new LifeProbe(session, replica, own::close);
        }
        probe.ask();
      }
    }

    @Override
    public int failedAttempts() {
      return failedAttempts;
    }

    @Override
    public long overtimeNanos(long silentNanos) {
      return overtime.leftNanos(silentNanos, session.nanoTime());
    }

    @Override
    void onBegun(HttpHeaders headers) {
      own.allowSilence(PATIENCE);
      begun.complete(Download.this);
    }

    @Override
    void onPiece(ByteBuf content) {
      stopAsking();
      pieces.add(ByteBuffer.wrap(ByteBufUtil.getBytes(content)));
      pace();
    }

    @Override
    void onFinished() {
      hangUp();
      pieces.add(END);
    }

    private void hangUp() {
      own.close(new IOException("no longer needed"));
      stopAsking();
    }

    private void stopAsking() {
      if (probe != null) {
        probe.close();
        probe = null;
      }
    }

    @Override
    public void onLost(Throwable cause, boolean sent) {
      if (begun.isDone()) {
        hangUp();
        failure = cause;
        pieces.add(END);
      } else {
        overtime.lost(cause, sent);
        onRefused(
            ApiError.of(
                ErrorCode.UNAVAILABLE,
                null,
                session.profile().addresses().get(replica) + ": " + cause.getMessage()));
      }
    }

    @Override
    void onRefused(ApiError error) {
      hangUp();
      if (error.retry()
          && (error.code() != ErrorCode.FROZEN || session.hasMoreReplicasThan(++frozenAnswers))
          && session.options().retries()
          && !session.isClosed()
          && session.nanoTime() - giveUpNanos < 0) {
        session.failed(replica);
        session.later(Download.this::ask, session.backoffMillis(++failedAttempts));
      } else {
        begun.completeExceptionally(new ApiException(error));
      }
    }
  }
}
