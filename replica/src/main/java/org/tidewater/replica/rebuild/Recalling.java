package org.tidewater.replica.rebuild;

import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.rebuild.OwnJournalSearch;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.cover.Proposer;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Ports;

/** Searches the journal beside the loop for what a rebuild asks of it, and logs the answer. */
final class Recalling {
  private static final int RETRY_MILLIS = 1_000;

  private final GroupMember member;
  private final Proposer proposer;
  private final Ports ports;
  private final Runnable wake;

  private @Nullable OwnJournalSearch search;
  private long rebuildId;
  private boolean isReading;
  private boolean hasFailed;
  private long retryAtMillis;
  private long loggedIndex;

  Recalling(GroupMember member, Proposer proposer, Ports ports, Runnable wake) {
    this.member = member;
    this.proposer = proposer;
    this.ports = ports;
    this.wake = wake;
  }

  /** Returns when more will be due. */
  long step(long nowMillis) {
    Rebuild rebuild = member.ledger().rebuild();
    if (isReading || loggedIndex > member.appliedIndex()) {
      return Long.MAX_VALUE;
    }
    boolean isAwaited = rebuild.recollection().isAwaited();
    if (hasFailed || !isAwaited || rebuildId != rebuild.lostUntilMillis()) {
      retryAtMillis = hasFailed ? nowMillis + RETRY_MILLIS : 0;
      rebuildId = rebuild.lostUntilMillis();
      hasFailed = false;
      search = null;
    }
    if (!isAwaited || nowMillis < retryAtMillis) {
      return isAwaited ? retryAtMillis : Long.MAX_VALUE;
    }
    Rebuilding.Recalled page = search != null && search.isDone() ? search.nextPage() : null;
    if (page != null) {
      loggedIndex = proposer.propose(page);
    } else {
      if (search == null || search.isDone()) {
        search = rebuild.recollection().search(member.ledger().postings());
      }
      read(search);
    }
    return Long.MAX_VALUE;
  }

  private void read(OwnJournalSearch some) {
    isReading = true;
    ports
        .background()
        .execute(
            () -> {
              try {
                some.read();
              } catch (PageLostException | MalformedException | UncheckedIOException _) {
                // The page has been dropped, or awaits repair.
                hasFailed = true;
              }
            },
            () -> {
              isReading = false;
              wake.run();
            });
  }
}
