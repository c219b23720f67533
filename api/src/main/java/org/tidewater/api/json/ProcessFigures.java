package org.tidewater.api.json;

/**
 * The few metrics that are cheap enough to ask of every process of a busy network.
 *
 * @param term of the replica that was asked; it rises with each election
 * @param cpuMilliseconds of the whole process, since it started
 * @param heapMaxBytes its {@code -Xmx}
 */
public record ProcessFigures(
    int term, long cpuMilliseconds, long heapAfterGcBytes, long heapMaxBytes) {}
