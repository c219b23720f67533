package org.tidewater.server.node;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Grant;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.trust.Known;

/** The tokens that one ledger has ever had here, which books from a backup may not remember. */
final class SeenTokens {
  private final Known known;
  private final LedgerName ledger;
  private final Set<Long> marks;
  private List<Credentials.Issued> noted = List.of();

  SeenTokens(Known known, LedgerName ledger) throws IOException {
    this.known = known;
    this.ledger = ledger;
    marks = known.tokensOf(ledger);
  }

  void note(Credentials credentials) throws IOException {
    List<Credentials.Issued> now = credentials.all();
    if (!now.equals(noted)
        && marks.addAll(now.stream().map(issued -> issued.grant().tokenMark()).toList())) {
      known.keepTokens(ledger, marks);
    }
    noted = now;
  }

  boolean contains(Grant grant) {
    return marks.contains(grant.tokenMark());
  }
}
