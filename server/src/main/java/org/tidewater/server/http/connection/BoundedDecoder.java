package org.tidewater.server.http.connection;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/** Netty limits a head's bytes only, and 8 KiB of empty fields would take 400 KB of heap. */
public final class BoundedDecoder extends HttpRequestDecoder {
  private static final int MAX_LINE_BYTES = 4 << 10;
  private static final int MAX_HEADER_BYTES = 8 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MAX_FIELDS = 100;
  private static final int FIELD_OVERHEAD_BYTES = 100;

  private int fields;

  public BoundedDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
  }

  /** About how much of the heap a decoded head takes. */
  static int heapBytes(HttpRequest head) {
    int text = head.decoderResult() instanceof HttpMessageDecoderResult read ? read.totalSize() : 0;
    return text + FIELD_OVERHEAD_BYTES * head.headers().size();
  }

  @Override
  protected HttpMessage createMessage(String[] firstLine) throws Exception {
    fields = 0;
    return super.createMessage(firstLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fields > MAX_FIELDS) {
      throw new TooLongHttpHeaderException("more than " + MAX_FIELDS + " fields");
    }
    return super.splitHeaderName(line, start, length);
  }
}
