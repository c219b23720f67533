package org.tidewater.api.client;

import io.netty.buffer.ByteBuf;

/** A question that is asked once at a time, and whose answer's body does not matter. */
abstract class Probe implements Exchange {
  protected boolean asking;

  @Override
  public final void onContent(ByteBuf content) {}

  @Override
  public final void onEnd() {
    asking = false;
  }
}
