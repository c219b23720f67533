package org.tidewater.server.http.caller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopShareTest {
  @Test
  void aLongReadShutsOutTheNextUntilItIsRepaid() {
    LoopShare share = new LoopShare(100);

    assertThat(
            share.spend(() ->
                new CompletableFuture<String>()
                    .completeOnTimeout("read", 400, TimeUnit.MILLISECONDS)
                    .join()))
        .contains("read");
    assertThat(share.spend(() -> "next")).isEmpty();
  }
}
