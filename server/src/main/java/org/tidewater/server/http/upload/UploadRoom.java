package org.tidewater.server.http.upload;

import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.server.memory.MemoryBudget;

/** What a file may cost of the memory budget. */
public final class UploadRoom {
  /** One for the process, as its loops share a heap. */
  public static final UploadRoom SHARED = new UploadRoom(MemoryBudget.OWN);

  /** A row, its verdict, and the longest form of its answer. */
  private static final long ROW_COST = 2_560;

  private static final int SHORTEST_ROW_BYTES = 40;
  private static final int MAX_FILES = 32;

  private final long capacity;
  private final MemoryBudget budget;

  UploadRoom(MemoryBudget budget) {
    this.budget = budget;
    this.capacity = budget.fileBytes();
  }

  /** A body is held twice while its pieces are joined, and is gone before the answer is made. */
  public int maxBytes() {
    return (int) Math.min(InstructionFile.MAX_BYTES, capacity / 3);
  }

  int maxRows() {
    return (int) Math.min(InstructionFile.MAX_ROWS, capacity / ROW_COST);
  }

  /** Makes room for the worst that a file of this size could need. */
  MemoryBudget.Lease take(long bytes) {
    long rows = Math.min(maxRows(), bytes / SHORTEST_ROW_BYTES);
    long cost = Math.clamp(2 * bytes + rows * ROW_COST, capacity / MAX_FILES, capacity);
    return budget
        .tryLease(MemoryBudget.Use.FILE, cost)
        .orElseThrow(() ->
            new ApiException(
                ErrorCode.OVERLOADED,
                null,
                "this replica is busy with other files or downloads; try again shortly"));
  }

  boolean isInTheWayOfACopy() {
    return budget.lacksRoomForCopies();
  }
}
