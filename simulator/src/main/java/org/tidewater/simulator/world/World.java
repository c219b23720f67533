package org.tidewater.simulator.world;

/** What all the parts of one run share. Nothing is shared between runs. */
public record World(Scheduler timeline, Dice dice, Trace trace, Wires wires) {
  public static World of(long seed) {
    Scheduler timeline = new Scheduler();
    Dice dice = new Dice(seed);
    return new World(timeline, dice, new Trace(timeline), new Wires(timeline, dice.fork("wires")));
  }
}
