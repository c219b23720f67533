package org.tidewater.replica.port;

import java.io.IOException;
import java.util.List;
import org.tidewater.protocol.value.LedgerName;

/**
 * A keeper's storage: for each ledger, files of records that only grow. It is called on the
 * keeper's loop. Writes return at once, are seen by every later call, and are durable within about
 * a second. A crash may take the last records of any file, but never a part of one.
 *
 * <p>A file's name has up to 60 lower-case letters, digits and hyphens.
 */
public interface Vault {
  /** In any order. */
  List<String> files(LedgerName ledger) throws IOException;

  /** How many records a file has, or 0 if there is none. */
  int count(LedgerName ledger, String file) throws IOException;

  /**
   * One record, counted from 0.
   *
   * @throws IOException if it is damaged or missing
   */
  byte[] read(LedgerName ledger, String file, int record) throws IOException;

  /** Adds a record of up to a packet's size, and the file if need be. It may keep the array. */
  void append(LedgerName ledger, String file, byte[] record) throws IOException;

  /** No crash keeps a later record of this ledger, unless all its earlier ones are durable. */
  void fence(LedgerName ledger);

  /** Whether {@link #whenDurable} would wait for a fence of this ledger's. */
  boolean isFencing(LedgerName ledger);

  /**
   * Adds a record to a log that all ledgers share, so that one sync serves them all.
   *
   * @param needed how many of the ledger's last notes, this one included, are in no file yet
   */
  void note(LedgerName ledger, byte[] record, int needed);

  /** Oldest first: every durable note that a crash has left in no file, and perhaps others. */
  List<byte[]> notes(LedgerName ledger);

  /**
   * Runs {@code done} on the keeper's loop, or inside this call, once these ledgers' notes are
   * durable, and all that came before their fences.
   */
  void whenDurable(List<LedgerName> ledgers, Runnable done);

  /** No crash finds the file gone, unless all that was appended before this call is durable. */
  void delete(LedgerName ledger, String file) throws IOException;

  /** Whether it should be given no more: its disk is nearly full, or far behind. It is quick. */
  boolean isFull();
}
