package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.simulator.seed.LostBooks;
import org.tidewater.simulator.world.Dice;

class LostBooksTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(
        Integer.getInteger("firstSeed", 1), Integer.getInteger("lastSeed", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyDealEndsWholeWhicheverLedgersGoBack(int seed) {
    new LostBooks(new Dice(seed)).run();
  }

  /** Two desks' first claims each need one that the other desk sends later. */
  @Test
  void desksDoNotWaitForEachOthersClaims() {
    assertThatCode(new LostBooks(new Dice(9_700_041))::run).doesNotThrowAnyException();
  }

  /** The disaster of seed 7003562, in which an operator's refund crosses the cash root's word. */
  @Test
  void noLegsDifferAfterBothRootsAndMostLedgersAreLost() {
    Dice losses = new Dice(7_003_562).fork("plan").fork("lost books");
    var _ = losses.percent(40); // A whole seed first draws whether to have a disaster.

    assertThatCode(new LostBooks(losses)::run).doesNotThrowAnyException();
  }
}
