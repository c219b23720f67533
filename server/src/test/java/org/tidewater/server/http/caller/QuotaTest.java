package org.tidewater.server.http.caller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Rights;

class QuotaTest {
  @Test
  void aLongReadIsRepaidBeforeTheNextOneRuns() {
    Quota quota = new Quota(RequestRoom.SHARED, Rights.TRADER);
    assertThat(
            quota.spend(() ->
                new CompletableFuture<String>()
                    .completeOnTimeout("long", 1, TimeUnit.SECONDS)
                    .join()))
        .contains("long");

    assertThat(quota.spend(() -> "next")).isEmpty();
  }

  @Test
  void credentialsShareOneRoomAndThoseThatHoldMostAreRefusedFirst() {
    RequestRoom room = new RequestRoom(10 << 20);
    Quota busy = new Quota(room, Rights.TRADER);
    Quota other = new Quota(room, Rights.TRADER);
    Quota quiet = new Quota(room, Rights.TRADER);
    busy.hold(6 << 20);
    assertThat(busy.isFull()).isFalse();

    other.hold(6 << 20);
    assertThat(List.of(busy, other, quiet)).map(Quota::isFull).containsExactly(true, true, false);

    other.hold(9 << 20);
    assertThat(quiet.isFull()).isTrue();
    assertThat(List.of(busy, quiet)).map(Quota::isFullForShort).containsExactly(true, false);
    assertThat(new Quota(room, Rights.OPERATOR).isFull()).isFalse();

    other.release(15 << 20);
    assertThat(List.of(busy, other, quiet)).noneMatch(Quota::isFull);
  }

  @Test
  void oneThatHoldsNearlyAllTheRoomIsInTheWayOnceAnotherIsRefused() {
    RequestRoom room = new RequestRoom(10 << 20);
    Quota dead = new Quota(room, Rights.TRADER);
    Quota live = new Quota(room, Rights.TRADER);
    dead.hold(9 << 20);
    long before = dead.refusals();
    assertThat(dead.isInTheWaySince(before)).isFalse();

    live.hold(2 << 20);
    assertThat(live.isFull()).isTrue();
    live.release(2 << 20);

    assertThat(dead.isInTheWaySince(before)).isTrue();
  }

  @Test
  void aRequestThatHasBegunIsNotRefusedForItsOwnSize() {
    Quota quota = new Quota(new RequestRoom(1 << 20), Rights.TRADER);
    quota.hold(10 << 20);

    assertThat(quota.isFull()).isTrue();
    assertThat(quota.isFullBesides(10 << 20)).isFalse();
  }

  @Test
  void nothingIsReadWhileTooManyBytesAreHeld() {
    Quota quota = new Quota(RequestRoom.SHARED, Rights.TRADER);
    quota.hold(Integer.MAX_VALUE);
    assertThat(quota.spend(() -> "page")).isEmpty();

    quota.release(Integer.MAX_VALUE);
    assertThat(quota.spend(() -> "page")).contains("page");
  }
}
