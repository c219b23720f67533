package org.tidewater.replica.start;

import org.tidewater.ledger.operate.Protection;

/** What a neighbour has told a leader, set beside that leader's books. */
public sealed interface Word {
  /**
   * The tag that the referee holds, or for the cash root, the depository.
   *
   * @param givenUp an operator has given up any later history
   * @param reloaded disks were lost, so only a tag of their own can prove these books
   */
  record Tag(Protection.Finding finding, boolean givenUp, boolean reloaded) implements Word {}

  /**
   * A parent's bookmark.
   *
   * @param erasAhead its era, less that of the books
   * @param reached the books have its entry
   */
  record Bookmark(int erasAhead, boolean reached) implements Word {}

  /**
   * A neighbour's end of their link.
   *
   * @param gap it has more than these books know of
   * @param witness it says that its own end is current
   * @param wentBack it lacks messages that it had acknowledged
   * @param serving these books are not yet known to have gone back
   */
  record Link(boolean gap, boolean witness, boolean wentBack, boolean parent, boolean serving)
      implements Word {}

  /** What a word shows of the books. */
  enum Weight {
    CONFIRMS,
    PROVES_NOTHING,
    /** One of the two has gone back, so books that are not yet proved go on waiting. */
    DOUBTS,
    /** A child's word, which can stop no more than its own link in a ledger that serves. */
    DISPUTES,
    DISPROVES
  }
}
