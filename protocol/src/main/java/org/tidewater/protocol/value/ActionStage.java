package org.tidewater.protocol.value;

/**
 * How far the depository has taken a corporate action. Of two that a ledger hears, the later wins.
 */
public enum ActionStage {
  ANNOUNCED,
  /** Every attempt with a cut-off up to the record time has ended there. */
  RECORDED,
  WITHDRAWN,
  /** It has begun to pay. */
  DUE;

  public boolean isAfter(ActionStage other) {
    return compareTo(other) > 0;
  }
}
