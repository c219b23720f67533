package org.tidewater.simulator.world;

/**
 * What a wire does to the packets that it is not blocking.
 *
 * @param delayPercent how many packets are held up, and so overtaken by later ones
 */
public record WireConditions(
    int lossPercent, int duplicatePercent, int delayPercent, int delayMillis) {
  public static final WireConditions CLEAR = new WireConditions(0, 0, 0, 1);
}
