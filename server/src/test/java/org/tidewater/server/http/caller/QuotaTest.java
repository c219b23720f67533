package org.tidewater.server.http.caller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QuotaTest {
  @Test
  void aLongReadIsRepaidBeforeTheNextOneRuns() {
    Quota quota = new Quota();
    assertThat(
            quota.spend(() ->
                new CompletableFuture<String>()
                    .completeOnTimeout("long", 1, TimeUnit.SECONDS)
                    .join()))
        .contains("long");

    assertThat(quota.spend(() -> "next")).isEmpty();
  }

  @Test
  void nothingIsReadWhileTooManyBytesAreHeld() {
    Quota quota = new Quota();
    quota.hold(Integer.MAX_VALUE);
    assertThat(quota.spend(() -> "page")).isEmpty();

    quota.release(Integer.MAX_VALUE);
    assertThat(quota.spend(() -> "page")).contains("page");
  }
}
