package org.tidewater.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.Test;

class ReplyBufferTest {
  private static final int MOST_ROWS = 200_000;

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
