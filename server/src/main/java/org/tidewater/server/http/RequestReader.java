package org.tidewater.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.server.console.ConsoleFile;
import org.tidewater.server.http.caller.Quota;
import org.tidewater.server.http.connection.Body;
import org.tidewater.server.http.connection.HttpConnection;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.connection.RequestOrder;
import org.tidewater.server.http.connection.ShortBody;
import org.tidewater.server.http.route.HealthChecks;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.route.Router;
import org.tidewater.server.http.upload.Upload;
import org.tidewater.server.http.upload.UploadRoom;

/** Gathers each request. It keeps a body only for a known caller, and only up to the limit. */
final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
  private static final ApiError NOT_HTTP =
      ApiError.of(
          ErrorCode.MALFORMED_REQUEST,
          null,
          "the request is not valid HTTP/1.1, or its first line or headers are too long");

  private static final ApiError TOO_MANY =
      ApiError.of(ErrorCode.OVERLOADED, null, "too many requests came before any valid token");

  private record Incoming(RequestOrder.Kind kind, Reply reply, Body body, int maxBytes) {}

  private final HttpApi api;
  private final HttpConnection connection;

  /** Null between requests, and while the body of one that is already answered goes by. */
  private @Nullable Incoming incoming;

  private boolean keepsAlive;
  private boolean saidGoodbye;

  RequestReader(HttpApi api, HttpConnection connection) {
    this.api = api;
    this.connection = connection;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (connection.isEnding()) {
      return;
    }
    connection.onHeard(part instanceof LastHttpContent);
    if (part instanceof HttpRequest head) {
      begin(head);
    } else if (part instanceof HttpContent content) {
      take(content);
      if (content instanceof LastHttpContent && !keepsAlive) {
        connection.readNoMore();
      }
    }
  }

  /** The first event of a quiet spell comes even if a long reply is slowly leaving. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent) {
      saidGoodbye = true;
    } else if (event instanceof ChannelInputShutdownEvent) {
      // The TLS engine sends nothing after a goodbye, and an incomplete request never will be
      // whole.
      if (saidGoodbye || incoming != null) {
        connection.close();
      } else {
        connection.onInputEnded();
      }
    } else if (!(event instanceof IdleStateEvent quiet)) {
      context.fireUserEventTriggered(event);
    } else if (!quiet.isFirst()
        && (quiet.state() == IdleState.READER_IDLE
            ? incoming != null
                && incoming.body instanceof ShortBody
                && incoming.body.size() > 0
                && context.channel().config().isAutoRead()
            : connection.hasUntakenReplies())) {
      // Round TLS, whose goodbye such a client would not take either.
      var _ = context.pipeline().firstContext().close();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    forget();
  }

  private void begin(HttpRequest head) {
    Reply reply = connection.enqueue(head);
    keepsAlive = reply.keepsAlive();
    ConsoleFile file = head.method().equals(HttpMethod.GET) ? ConsoleFile.at(head.uri()) : null;
    int maxBytes = Upload.isAskedBy(head) ? UploadRoom.SHARED.maxBytes() : Wire.MAX_BODY_BYTES;
    if (head.decoderResult().isFailure()) {
      connection.failAndEnd(reply, NOT_HTTP);
    } else if (HttpUtil.getContentLength(head, 0L) > maxBytes) {
      connection.failAndEnd(reply, tooLarge(maxBytes));
    } else if (head.method().equals(HttpMethod.GET) && head.uri().equals(Router.OPENAPI_PATH)) {
      // It is long and counts against nobody's quota, so a connection gets it once.
      connection.endAfter(reply);
      reply.bytes(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, api.openApi());
    } else if (head.method().equals(HttpMethod.GET) && head.uri().equals(Wire.CARD_PATH)) {
      connection.endAfter(reply);
      reply.ok(api.card());
    } else if (HealthChecks.isCheck(head)) {
      connection.endAfter(reply);
      HealthChecks.serve(head, api.router(), reply);
    } else if (file != null) {
      connection.endAfter(reply);
      ConsoleFile.confine(reply.headers());
      reply.bytes(HttpResponseStatus.OK, file.contentType(), file.bytes());
    } else if (connection.isStrangerAhead()) {
      connection.failAndEnd(reply, TOO_MANY);
    } else {
      reply.guard(() -> {
        Request request = api.router().route(head, reply);
        if (request == null) {
          return;
        }
        int edition = api.card().number();
        if (edition > 0) {
          reply.headers().setInt(Wire.EDITION_HEADER, edition);
        }
        connection.admit(reply, request.caller(), request.endpoint().isBulky());
        incoming =
            new Incoming(request.endpoint().kind(), reply, api.expect(request, reply), maxBytes);
        reply.inviteBody();
      });
    }
  }

  private void take(HttpContent part) {
    Incoming current = incoming;
    boolean broken = part.decoderResult().isFailure();
    if (current == null) {
      if (broken) {
        connection.close();
      }
    } else if (broken || current.body.size() + part.content().readableBytes() > current.maxBytes) {
      connection.failAndEnd(current.reply, broken ? NOT_HTTP : tooLarge(current.maxBytes));
      forget();
    } else if (!current.body.add(part.content())) {
      current.reply.fail(Quota.exceeded().error());
      forget();
    } else if (part instanceof LastHttpContent) {
      incoming = null;
      connection.order().add(current.kind, current.reply, current.body);
    }
  }

  private void forget() {
    if (incoming != null) {
      incoming.body.close();
      incoming = null;
    }
  }

  private static ApiError tooLarge(int maxBytes) {
    return ApiError.of(
        ErrorCode.REQUEST_TOO_LARGE, null, "a body is at most " + maxBytes + " bytes");
  }
}
