package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.StatusChange;

/** The messages that tell of an instruction as it stood at some moment, or of an allegement. */
public final class Advices {
  private Advices() {}

  /**
   * A block that was gathered has one for each part. A trade in parts has a confirmation of each so
   * far, under an id that never changes, and an advice on the rest. Moves, issues and redemptions
   * have none.
   */
  public static void write(Writer out, InstructionState state, Instant then, Market market) {
    write(out, state, 0, then, market);
  }

  private static void write(
      Writer out, InstructionState state, int partsTold, Instant then, Market market) {
    if (state.parts() != null) {
      Instalment.allOf(state, market).stream()
          .skip(partsTold)
          .forEach(part -> Sese025.confirm(out, state, part));
      if (state.status() != InstructionStatus.SETTLED) {
        Sese024.write(out, state, then, market);
      }
    } else if (Sese025.confirms(state)) {
      Sese025.write(out, state, market);
    } else if (state.instruction() != null) {
      state.ofEachPart().forEach(one -> Sese024.write(out, one, then, market));
    }
  }

  /** It does not confirm again the {@code partsTold} that earlier changes had. */
  public static void write(Writer out, StatusChange change, int partsTold, Market market) {
    switch (change.kind()) {
      case STATUS, OUTCOME ->
          write(out, requireNonNull(change.instruction()), partsTold, change.at(), market);
      case ALLEGED -> Sese028.write(out, requireNonNull(change.allegement()), market);
      case NO_LONGER_ALLEGED -> Sese029.write(out, requireNonNull(change.allegement()));
    }
  }
}
