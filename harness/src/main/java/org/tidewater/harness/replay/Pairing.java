package org.tidewater.harness.replay;

/** How the two sides of each trade find each other. */
public enum Pairing {
  /** The driver hands the seller's ticket to the buyer. */
  BY_TICKET,
  /** Each names the other, and gives the trade's id. Parties under one institution use tickets. */
  BY_NAME,
  /** The same with no id, so trades with equal terms may swap partners. */
  WITHOUT_IDS
}
