package org.tidewater.api.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Json;

/** Gathers one reply. */
final class ReplyBuffer {
  /** The longest reply is a sese.024 for each row of the largest file. */
  private static final int MAX_BYTES = 1 << 30;

  private final HttpResponse head;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream(256);

  ReplyBuffer(HttpResponse head) {
    this.head = head;
  }

  void add(ByteBuf content) {
    if (body.size() + content.readableBytes() > MAX_BYTES) {
      throw new IllegalStateException("the reply is over " + MAX_BYTES + " bytes");
    }
    body.writeBytes(ByteBufUtil.getBytes(content));
  }

  boolean isSuccess() {
    return head.status().codeClass() == HttpStatusClass.SUCCESS;
  }

  HttpResponseStatus status() {
    return head.status();
  }

  /** Whether its status says that the same request would be refused again. */
  boolean isLastingRefusal() {
    return status().codeClass() == HttpStatusClass.CLIENT_ERROR
        && !status().equals(HttpResponseStatus.REQUEST_TIMEOUT)
        && !status().equals(HttpResponseStatus.TOO_MANY_REQUESTS);
  }

  /** For a reply that is not the API's. Its reason phrase is a stranger's text, and is left out. */
  IOException foreign(Exception cause) {
    return new IOException(
        "the reply is not from a Tidewater ledger, but perhaps a proxy's: "
            + HttpResponseStatus.valueOf(status().code()),
        cause);
  }

  HttpHeaders headers() {
    return head.headers();
  }

  /** A rate limit may span all addresses, but an outage says nothing of those not yet tried. */
  boolean asksToWait(boolean wereAllTried) {
    return headers().contains(HttpHeaderNames.RETRY_AFTER)
        && (wereAllTried || status().equals(HttpResponseStatus.TOO_MANY_REQUESTS));
  }

  /** A second at least. A gateway may give a date, which is by its own clock. */
  long retryAfterMillis() {
    long nowMillis = time(HttpHeaderNames.DATE).orElseGet(System::currentTimeMillis);
    long millis =
        time(HttpHeaderNames.RETRY_AFTER)
            .map(atMillis -> atMillis - nowMillis)
            .orElse(TimeUnit.SECONDS.toMillis(headers().getInt(HttpHeaderNames.RETRY_AFTER, 1)));
    return Math.max(TimeUnit.SECONDS.toMillis(1), millis);
  }

  private Optional<Long> time(CharSequence header) {
    return Optional.ofNullable(DateFormatter.parseHttpDate(headers().get(header, "")))
        .map(date -> date.toInstant().toEpochMilli());
  }

  byte[] bytes() {
    return body.toByteArray();
  }

  /**
   * Throws if the body is not one of the API's errors. A gateway's own JSON has no {@code retry}.
   */
  ApiError error() {
    byte[] json = bytes();
    if (!Json.MAPPER.readTree(json).path("error").path("retry").isBoolean()) {
      throw new IllegalStateException("the body is not an error of the API");
    }
    return Json.MAPPER.readValue(json, ApiError.Reply.class).error();
  }
}
