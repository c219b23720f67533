package org.tidewater.api.client;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;

/** An exchange that passes a success on piece by piece, and gathers a refusal whole. */
abstract class StreamExchange implements Exchange {
  private @Nullable ReplyBuffer refusal;

  abstract void onBegun(HttpHeaders headers);

  /** The bytes are lent for this call only. */
  abstract void onPiece(ByteBuf piece);

  abstract void onFinished();

  abstract void onRefused(ApiError error);

  /** The reply is a gateway's own. */
  void onForeign(ReplyBuffer gateway, IOException cause) {
    onLost(cause, true);
  }

  @Override
  public final void onHead(HttpResponse head) {
    ReplyBuffer reply = new ReplyBuffer(head);
    if (reply.isSuccess()) {
      onBegun(head.headers());
    } else {
      refusal = reply;
    }
  }

  @Override
  public final void onContent(ByteBuf content) {
    if (refusal == null) {
      onPiece(content);
    } else {
      refusal.add(content);
    }
  }

  @Override
  public final void onEnd() {
    if (refusal == null) {
      onFinished();
      return;
    }
    ApiError error;
    try {
      error = refusal.error();
    } catch (RuntimeException e) {
      onForeign(refusal, refusal.foreign(e));
      return;
    }
    onRefused(error);
  }
}
