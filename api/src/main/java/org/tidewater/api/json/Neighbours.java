package org.tidewater.api.json;

import java.util.List;

/** Whom a ledger takes work from and can reach, as one replica sees it. */
public record Neighbours(boolean draining, List<Neighbour> neighbours) {
  /**
   * A parent, a child or the other root.
   *
   * @param connected to how many of its {@code replicas} this one has a connection
   */
  public record Neighbour(
      String name, boolean child, boolean suspended, int replicas, int connected) {}
}
