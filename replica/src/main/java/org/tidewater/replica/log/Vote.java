package org.tidewater.replica.log;

/** The highest term that a replica has seen, and whom it voted for in that term. */
public record Vote(int term, int candidate) {
  /** Stands for no replica wherever a replica's number is expected. */
  public static final int NOBODY = -1;

  public static final Vote NONE = new Vote(0, NOBODY);
}
