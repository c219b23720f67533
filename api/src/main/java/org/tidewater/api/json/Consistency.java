package org.tidewater.api.json;

/** How much a read promises. */
public enum Consistency {
  /** It reflects every settlement acknowledged, to either party, before the read began. */
  FRESH,
  /** One replica's committed books, which may be behind. */
  AS_IT_STANDS
}
