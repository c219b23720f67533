package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of each instruction of a file, in the file's order.
 *
 * @param dryRun if true, nothing was changed, and the rest says what would have happened
 * @param refused how many rows were not taken
 * @param inDoubt how many rows may or may not take effect
 * @param error only if some are in doubt
 */
public record FileReport(
    boolean dryRun,
    int accepted,
    int refused,
    int inDoubt,
    @Nullable ApiError error,
    List<Line> rows) {
  /** The error of a file that has so many rows in doubt. */
  public static ApiError doubt(int rows) {
    return ApiError.of(
        ErrorCode.UNKNOWN_OUTCOME,
        null,
        rows + " of the file's instructions may or may not take effect; send the same file again");
  }

  /** The forms in which an upload can be answered. */
  public enum Format {
    JSON,
    CSV,
    SESE024
  }

  /**
   * One instruction.
   *
   * @param row its first line in a CSV file, or its place among a file's messages, from 1
   * @param status absent if it has an error, or is new in a dry run
   * @param created false if it was there already, or has an error
   * @param parts only for a trade that has gone in parts
   */
  public record Line(
      long row,
      String reference,
      @Nullable InstructionStatus status,
      boolean created,
      @Nullable String ticket,
      @Nullable ApiError error,
      @Nullable Matching matching,
      @Nullable Parts parts) {}
}
