package org.tidewater.replica.cover;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.GroupMember;

/** A leader's questions to the holder of its tag: its referee, or the cash root's depository. */
record Lines(
    @Nullable RefereeLine holder, @Nullable Presence presence, @Nullable RollCall rollCall) {
  static Lines of(GroupMember member, LinkEnds links, Uplink uplink) {
    LedgerReader ledger = member.ledger();
    KeeperLine keeper = member.keeper();
    LedgerName name = ledger.recovery().protection().referee();
    LedgerName above = ledger.recovery().protection().holder();
    return new Lines(
        above == null ? null : new RefereeLine(links.to(above), uplink.noncesFor(above)),
        above == null ? null : new Presence(links.to(above), uplink.noncesFor(above)),
        keeper == null || name == null || ledger.config().role() != Role.INSTITUTION
            ? null
            : new RollCall(ledger, keeper::mask, links.to(name), uplink.noncesFor(name)));
  }
}
