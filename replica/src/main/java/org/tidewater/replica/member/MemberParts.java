package org.tidewater.replica.member;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.port.Observer;

/** What the jobs of one {@link GroupMember} share. */
record MemberParts(
    RaftContext context,
    AppliedLog log,
    CrossCheck crossCheck,
    @Nullable KeeperLine keeper,
    Observer observer,
    Consumer<String> diverge,
    Runnable wake) {}
