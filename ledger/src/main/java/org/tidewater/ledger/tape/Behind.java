package org.tidewater.ledger.tape;

/**
 * Does a ledger's work in order, but later, and perhaps on another thread. The ledger waits for it
 * before it looks at anything that this work changes, so no result depends on when it is done.
 */
public interface Behind {
  /** It may first wait, so that little is ever left to do. */
  void add(Runnable work);

  /**
   * Returns once all is done, and makes its effects visible. It throws if any work has. Called by
   * the work itself, it does nothing.
   */
  void await();

  /** A ledger whose entries make fewer postings than this writes them itself. */
  int fewestPostings();
}
