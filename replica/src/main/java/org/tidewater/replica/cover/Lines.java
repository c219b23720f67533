package org.tidewater.replica.cover;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Sealer;

/**
 * A leader's questions to the holder of its tag: its referee, or the cash root's depository.
 *
 * @param bookmarks one for each parent or other root, and the holder's last
 */
record Lines(
    @Nullable RefereeLine holder,
    @Nullable Presence presence,
    @Nullable RollCall rollCall,
    List<BookmarkLine> bookmarks) {
  static Lines of(GroupMember member, LinkEnds links, Uplink uplink) {
    LedgerReader ledger = member.ledger();
    KeeperLine keeper = member.keeper();
    LedgerName name = ledger.recovery().protection().referee();
    LedgerName above = ledger.recovery().protection().holder();
    Sealer sealer = member.bookmarkSealer();
    List<BookmarkLine> bookmarks =
        sealer == null
            ? List.of()
            : ledger.config().neighbours().stream()
                .filter(ledger.config()::trusts)
                .sorted(Comparator.comparing(parent -> parent.equals(above)))
                .map(parent ->
                    new BookmarkLine(
                        links.to(parent),
                        uplink.noncesFor(parent),
                        sealer,
                        ledger.recovery().protection()))
                .toList();
    return new Lines(
        above == null ? null : new RefereeLine(links.to(above), uplink.noncesFor(above)),
        above == null ? null : new Presence(links.to(above), uplink.noncesFor(above)),
        keeper == null || name == null || ledger.config().role() != Role.INSTITUTION
            ? null
            : new RollCall(ledger, keeper::mask, links.to(name), uplink.noncesFor(name), bookmarks),
        bookmarks);
  }
}
