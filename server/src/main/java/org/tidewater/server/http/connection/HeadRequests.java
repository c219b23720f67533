package org.tidewater.server.http.connection;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;

/** Serves a HEAD as a GET, and closes after the reply's head, which also ends a stream. */
public final class HeadRequests extends ChannelDuplexHandler {
  private int repliesAhead;
  private boolean isAsked;
  private boolean isAnswered;

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    if (part instanceof HttpRequest request && !isAsked) {
      isAsked = request.method().equals(HttpMethod.HEAD);
      if (isAsked) {
        HttpUtil.setKeepAlive(request.setMethod(HttpMethod.GET), false);
      } else {
        repliesAhead++;
      }
    }
    context.fireChannelRead(part);
  }

  @Override
  public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
    if (isAnswered) {
      ReferenceCountUtil.release(part);
      promise.tryFailure(new ClosedChannelException());
    } else if (part instanceof HttpResponse reply
        && reply.status().codeClass() != HttpStatusClass.INFORMATIONAL
        && repliesAhead-- == 0
        && isAsked) {
      isAnswered = true;
      HttpResponse head =
          new DefaultHttpResponse(reply.protocolVersion(), reply.status(), reply.headers());
      head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
      ReferenceCountUtil.release(part);
      var _ =
          context.writeAndFlush(head, promise.unvoid()).addListener(ChannelFutureListener.CLOSE);
    } else {
      var _ = context.write(part, promise);
    }
  }
}
