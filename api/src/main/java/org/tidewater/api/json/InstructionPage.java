package org.tidewater.api.json;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Open instructions: overdue, short, held, pending, locked, then scheduled, each by deadline. A
 * listing's first 100 rows are its most urgent, and the others fall on pages by deadline.
 *
 * @param counts by status, of all that match the other filters
 * @param carried how many of the scheduled ones have missed a cut-off, if any has
 * @param next the cursor of the next page, absent on the last
 */
public record InstructionPage(
    List<InstructionState> instructions,
    Map<String, Integer> counts,
    @Nullable Integer carried,
    @Nullable String next,
    Consistency consistency) {}
