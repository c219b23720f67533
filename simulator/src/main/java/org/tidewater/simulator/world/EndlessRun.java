package org.tidewater.simulator.world;

/** Ends a run that would go on for ever. It fails its seed, but shows no promise to be broken. */
public final class EndlessRun extends RuntimeException {
  public EndlessRun(String evidence) {
    super("the run does not end: " + evidence);
  }
}
