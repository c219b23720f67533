package org.tidewater.replica.wire;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;

/** What a replica and its ledger's keeper say to each other. Every array of bytes is sealed. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public sealed interface KeeperFrame extends Frame {
  /** To the keeper, which answers each and says nothing unasked. */
  sealed interface Request extends KeeperFrame {}

  /** From the keeper. */
  sealed interface Reply extends KeeperFrame {}

  /** Asks for its {@link Holdings}. */
  record Survey(long nonce) implements Request {}

  /**
   * If the keeper has this run, has every run take nothing more. It also asks for the {@link
   * Holdings}.
   *
   * @param takes every disk of the sender's group lacks entries that this run calls committed
   */
  record Close(long nonce, CoverTag run, boolean takes) implements Request {}

  /**
   * What the keeper has of the ledger.
   *
   * @param named the last run whose turn was granted
   * @param opened a later one, whose turn is yet to be
   * @param damaged it could not read what it had stored of this ledger
   */
  record Holdings(
      long nonce,
      @Nullable KeptRun named,
      @Nullable KeptRun opened,
      boolean damaged,
      long wallMillis)
      implements Reply {
    public @Nullable KeptRun newest() {
      return opened != null ? opened : named;
    }

    /** No earlier run is open, since opening one closes the rest. */
    public boolean hasOpenRun() {
      KeptRun newest = newest();
      return newest != null && newest.status() == KeptRun.Status.OPEN;
    }

    public @Nullable KeptRun find(CoverTag run) {
      if (named != null && named.tag().equals(run)) {
        return named;
      }
      return opened != null && opened.tag().equals(run) ? opened : null;
    }
  }

  /**
   * Begins a run and closes the others, unless one has been opened since {@code after}.
   *
   * @param from the position before its first entry
   * @param continues whether {@code after} is committed to just there, so that its base will do
   */
  record Open(
      CoverTag run, int term, CoverTag after, byte[] label, Position from, boolean continues)
      implements Request {}

  /**
   * Entries, or only the question whether the run is open.
   *
   * @param names the turn that covers the ledger with this run is in force
   * @param round comes back in the answer
   */
  record Append(CoverTag run, int term, EntryRun entries, long committed, boolean names, long round)
      implements Request {
    /**
     * A follower that passes one on gives this plus its leader's number as the sender's, and the
     * keeper then answers the leader.
     */
    public static final int FOR_LEADER = 64;

    public Append with(EntryRun other) {
      return new Append(run, term, other, committed, names, round);
    }
  }

  /** What a keeper made of an {@link Open} or an {@link Append}. */
  enum Verdict {
    HELD,
    /** The entries do not join on to the run. */
    GAP,
    /** The run is closed, broken or unknown, or has heard of a later term. */
    SHUT,
    /** It is shut, and other machines are loading it. */
    TAKEN,
    FULL,
    /** The run was not opened, since the last cannot be continued from there. */
    NEEDS_BASE
  }

  /**
   * The answer to an {@link Open} or an {@link Append}.
   *
   * @param held how far the run is known to match the leader's log
   * @param sinceBaseBytes the size of the entries that a restore would replay
   */
  record Kept(
      CoverTag run,
      int term,
      long round,
      Verdict verdict,
      long held,
      long committed,
      boolean named,
      long sinceBaseBytes)
      implements Reply {
    /** Says no more than that the run is open. */
    public Kept promisingNothing() {
      return new Kept(run, term, round, verdict, 0, 0, false, sinceBaseBytes);
    }
  }

  /** The next part of a bundle, for a base. */
  record Put(CoverTag run, int term, long bundle, int part, byte[] bytes) implements Request {}

  /** Makes this the run's base. Its first bundle stands for it in the answer. */
  record Rebase(CoverTag run, int term, KeptRun.Base base) implements Request {}

  /** The keeper has this many parts of a bundle, and perhaps a base that begins with it. */
  record Stored(long bundle, int parts, boolean based) implements Reply {}

  record ReadPart(long nonce, CoverTag run, long bundle, int part) implements Request {}

  record ReadEntries(long nonce, CoverTag run, Position after) implements Request {}

  /** The answer to a read. */
  sealed interface Found extends Reply {
    long nonce();
  }

  record Part(long nonce, byte[] bytes) implements Found {}

  record Entries(long nonce, EntryRun entries) implements Found {}

  record Missing(long nonce, Lack lack) implements Found {}

  /** Why a read found nothing. */
  enum Lack {
    /** The run has been superseded. */
    GONE,
    /** Its entries begin later, at its base. */
    TRIMMED,
    /** It has another entry at that index. */
    FORKED,
    DAMAGED
  }
}
