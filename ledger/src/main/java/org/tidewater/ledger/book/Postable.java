package org.tidewater.ledger.book;

import org.tidewater.protocol.wire.ByteWriter;

/** What a journal needs of an account. */
public interface Postable {
  /** Names it in this replica's memory only, for {@link Book#account}. */
  int id();

  /** The hash code of its path's text, which is the same on every replica. */
  int pathHash();

  /** Writes its path as {@link org.tidewater.ledger.tape.Compact} text. */
  void writePath(ByteWriter out);

  /** Notes that it appears in this stretch of the postings, and returns where it did before. */
  int extendPostings(int stretch);
}
