package org.tidewater.api.json;

import java.util.List;

/** Requests of one kind, carried out in order in one log entry. Each succeeds or fails alone. */
public record Batch<T>(List<T> items) {
  /** One result for each item, in order. */
  public record Reply<T>(List<ItemResult<T>> results) {}
}
