package org.tidewater.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.Test;

class ReplyBufferTest {
  private static final int MOST_ROWS = 200_000;

  @Test
  void retryAfterMayBeADate() {
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers().set("Date", "Thu, 31 Jan 2030 17:00:00 GMT");
    head.headers().set("Retry-After", "Thu, 31 Jan 2030 17:00:08 GMT");

    assertThat(new ReplyBuffer(head).retryAfterMillis()).isEqualTo(8_000);
  }

  @Test
  void holdsALongAdviceForEachRowOfTheLargestFile() {
    ReplyBuffer reply =
        new ReplyBuffer(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
    ByteBuf advice = Unpooled.wrappedBuffer(new byte[1_400]);

    for (int row = 0; row < MOST_ROWS; row++) {
      reply.add(advice);
    }

    assertThat(reply.bytes().length).isEqualTo(MOST_ROWS * 1_400);
  }
}
