package org.tidewater.files.instruct;

import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.InstructionState;

/** What became of one instruction of a file. */
public sealed interface RowVerdict {
  InstructionRow row();

  /** The ledger holds it. {@code created} is false if it did so already. */
  record Accepted(InstructionRow row, InstructionState state, boolean created)
      implements RowVerdict {}

  /** In a dry run: it is new, and would be accepted, perhaps to wait for a second person. */
  record Acceptable(InstructionRow row, boolean needsApproval) implements RowVerdict {}

  record Refused(InstructionRow row, ApiError error) implements RowVerdict {}
}
