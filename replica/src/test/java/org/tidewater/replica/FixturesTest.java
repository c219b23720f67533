package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.replica.member.Fixtures;

class FixturesTest {
  @Test
  void aListingReachesPartsBehindFieldsAndMapsAndHasRoomForThemAll() {
    Ledger ledger = new Ledger(Rig.ledger(Rig.SELLER));

    assertThat(Fixtures.of(ledger))
        .containsAll(ledger.links().all())
        .hasAtLeastOneElementOfType(Allocator.class)
        .hasAtLeastOneElementOfType(Relay.class)
        .hasSizeLessThan(1_400);
  }

  @Test
  void itMeetsEachPartAtWhichItIsToStop() {
    assertThat(Fixtures.of(new Ledger(Rig.ledger(Rig.SELLER))))
        .map(part -> part.getClass().getSimpleName())
        .containsAll(Fixtures.SELDOM_USED);
  }
}
