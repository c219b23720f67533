package org.tidewater.api.json;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The caller, as its ledger sees it.
 *
 * @param credential its name, unless it is from the server's own file
 * @param account the sub-tree to which it is limited, absent for the whole ledger
 * @param lastEvent the number of its client's newest event
 * @param lastRefusal what to send as {@code after_refusal}, to try a refused instruction again
 * @param clients those whose events it may read, its own among them
 * @param lastEvents the number of the newest event of each of those
 * @param loss absent if the ledger has never lost work
 */
public record WhoAmI(
    String ledger,
    String client,
    @Nullable String credential,
    CredentialRole role,
    @Nullable String account,
    long lastEvent,
    long lastRefusal,
    List<String> clients,
    Map<String, Long> lastEvents,
    @Nullable Loss loss) {
  /** That of the books, which a new profile needs. */
  public long epoch() {
    return loss == null ? 0 : loss.epoch();
  }
}
