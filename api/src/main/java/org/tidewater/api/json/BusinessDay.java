package org.tidewater.api.json;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Where an open instruction that has a date, and no deadline of its own, stands in the calendar.
 *
 * @param date on which it is being tried, or will be next
 * @param lastDate at whose cut-off it expires. A match puts it off
 * @param failedOn the last day whose cut-off it missed. With none, the two that follow are absent
 *     too
 * @param ownFail whether this side was not ready then
 */
public record BusinessDay(
    String date,
    Instant opensAt,
    Instant cutOffAt,
    String lastDate,
    @Nullable String failedOn,
    @Nullable Boolean ownFail,
    SettlementFail.@Nullable Cause failCause) {}
