package org.tidewater.replica.wire;

import org.tidewater.protocol.value.LedgerName;

/** A frame with its addresses. Between replicas of one ledger, {@code from} equals {@code to}. */
public record Envelope(LedgerName to, LedgerName from, int replica, Frame frame) {}
