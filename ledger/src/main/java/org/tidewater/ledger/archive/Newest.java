package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.view.Notices.Notice;

/**
 * One client's outcomes since a stream last asked, so that a stream that keeps up reads no page. It
 * is no part of the ledger's state, and stays empty at a replica where nobody listens.
 */
final class Newest {
  /** With this many unread, the stream has gone or fallen behind. */
  private static final int MOST = 1 << 14;

  private List<Notice> notices = new ArrayList<>();
  private boolean wanted;

  void add(long event, Ending ending, long nowMillis) {
    if (notices.size() == MOST) {
      notices = new ArrayList<>();
      wanted = false;
    }
    if (wanted) {
      notices.add(new Notice(event, ending.reference(), ending.status(), nowMillis));
    }
  }

  /** Those that follow the cursor; none unless the very next is here. Earlier ones are dropped. */
  List<Notice> after(long cursor, int limit) {
    wanted = true;
    if (notices.isEmpty() || cursor < notices.getFirst().event() - 1) {
      return List.of();
    }
    notices
        .subList(0, (int) Math.min(notices.size(), cursor - notices.getFirst().event() + 1))
        .clear();
    return List.copyOf(notices.subList(0, Math.min(limit, notices.size())));
  }
}
