package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.view.Notices.Notice;

/**
 * The outcomes since each client's stream last asked, so that a stream that keeps up reads no page.
 * It is no part of the ledger's state, and stays empty at a replica where nobody listens.
 */
final class NewestOutcomes {
  /** With this many kept, some stream has gone or fallen behind, and all start afresh. */
  private static final int MOST = 1 << 14;

  private final Map<ClientId, List<Notice>> byClient = new LinkedHashMap<>();
  private int size;

  void add(ClientId client, long event, Ending ending, long nowMillis) {
    if (size == MOST) {
      byClient.clear();
      size = 0;
    }
    List<Notice> notices = byClient.get(client);
    if (notices != null) {
      if (!notices.isEmpty() && notices.getLast().event() != event - 1) {
        // The numbers have jumped, and a cursor finds its place here by counting.
        size -= notices.size();
        notices.clear();
      }
      notices.add(
          new Notice(
              event,
              ending.reference(),
              ending.status(),
              nowMillis,
              ending.match(),
              ending.divided()));
      size++;
    }
  }

  /** Those that follow the cursor; none unless the very next is here. Earlier ones are dropped. */
  List<Notice> after(ClientId client, long cursor, int limit) {
    List<Notice> notices = byClient.computeIfAbsent(client, _ -> new ArrayList<>());
    if (notices.isEmpty() || cursor < notices.getFirst().event() - 1) {
      return List.of();
    }
    int told = (int) Math.min(notices.size(), cursor - notices.getFirst().event() + 1);
    notices.subList(0, told).clear();
    size -= told;
    return List.copyOf(notices.subList(0, Math.min(limit, notices.size())));
  }
}
