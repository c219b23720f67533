package org.tidewater.simulator;

import java.util.stream.IntStream;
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
}
