package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;

/**
 * Where an instruction that follows the calendar stands in it. Days count from 1970.
 *
 * @param dueDay the one that it is being tried on, or will be next
 * @param lastDay at whose cut-off it expires, as things stand
 * @param failedDay the last whose cut-off it missed, or 0
 * @param cause of that, or null
 */
public record Schedule(
    int dueDay,
    long opensMillis,
    long cutOffMillis,
    int lastDay,
    int failedDay,
    @Nullable FailCause cause) {}
