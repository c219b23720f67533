package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/**
 * Who leads, as far as one replica knows.
 *
 * @param replica the one that answers
 */
public record KnownLeader(int replica, int term, @Nullable Integer leader) {}
