package org.tidewater.api.json;

/** Whether a trade by name has met its counterparty's instruction. It stands beside its status. */
public enum Matching {
  UNMATCHED,
  MATCHED,
  /** It has ended without its counterparty's last answer, so that may show it as matched. */
  UNCONFIRMED
}
