package org.tidewater.simulator.world;

/** What all the parts of one run share. Nothing is shared between runs. */
public record World(Timeline timeline, Dice dice, Trace trace, Wires wires) {
  public static World of(long seed) {
    Timeline timeline = new Timeline();
    Dice dice = new Dice(seed);
    return new World(timeline, dice, new Trace(timeline), new Wires(timeline, dice.fork("wires")));
  }
}
