package org.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a ledger knows of an instruction. Exactly one of {@code instruction}, {@code move},
 * {@code issue} and {@code redemption} holds what was asked for.
 *
 * @param client whose reference it is
 * @param held true from a hold on, though an attempt that already holds a lock may still settle.
 *     Once it has its outcome, true only if it was on hold when it was lost
 * @param holdRevision while it is open: rises with each hold and release
 * @param priority as it is now, or was when it was lost; absent after any other outcome
 * @param priorityRevision while it is open: rises with each change of priority
 * @param ticket for a trade's seller and a transfer's receiver
 * @param settlesFrom the later of its own settlement date and its ticket's, if either has one
 * @param dueAt while it holds a lock or has a leg to come, when it becomes overdue
 * @param event the number of its outcome, once it has one, if the caller may read that client's
 *     events
 * @param consistency of a look-up or the answer to a control; a listing has one for its whole page
 * @param matching only for a trade by name, as are the next three
 * @param matchedAmount once it is matched, the cash that settles, which is the seller's figure. A
 *     partly settled purchase has none if its ledger has lost the match
 * @param nearMiss in a look-up or a listing, if it is unmatched and an allegement comes near it
 * @param settledOtherwise in a look-up of one that is lost, true if an amendment of it has settled
 * @param description only if it came as a sese.023, as does {@code pool}
 * @param parts only once it has gone on in parts
 * @param claimDue in a look-up, if it settled on the wrong side of a corporate action's record time
 */
public record InstructionState(
    String reference,
    String client,
    InstructionStatus status,
    boolean cancelRequested,
    boolean held,
    @Nullable Long holdRevision,
    @Nullable Integer priority,
    @Nullable Long priorityRevision,
    @Nullable Waiting waiting,
    @Nullable Timeline timeline,
    @Nullable String ticket,
    @Nullable String settlesFrom,
    @Nullable Instant dueAt,
    @Nullable Long event,
    @Nullable Instant finishedAt,
    @Nullable InstructionRequest instruction,
    @Nullable MoveRequest move,
    @Nullable SupplyRequest issue,
    @Nullable SupplyRequest redemption,
    @Nullable Consistency consistency,
    @Nullable Matching matching,
    @Nullable String matchedAmount,
    @Nullable Boolean counterpartyCancelRequested,
    @Nullable NearMiss nearMiss,
    @Nullable BusinessDay businessDay,
    @Nullable Boolean settledOtherwise,
    @Nullable Description description,
    @Nullable Pool pool,
    @Nullable Parts parts,
    @Nullable List<CorporateAction.ClaimDue> claimDue) {
  /**
   * Its terms as their next amendment, with the priority and the hold that it has now. A wait for a
   * second person is no hold of its own, and would outlast the approval if it were sent as one.
   */
  public InstructionRequest nextAmendment() {
    return amendedTo(requireNonNull(instruction));
  }

  /** The same, with these terms in place of its own. */
  public InstructionRequest amendedTo(InstructionRequest terms) {
    boolean onHold = waiting != null && waiting.cause() == Waiting.Cause.HOLD;
    return terms
        .amended()
        .with(InstructionField.PRIORITY, priority)
        .with(InstructionField.HOLD, onHold ? true : null);
  }

  /** When its pause ends. Null unless it is paused, which is one way of being {@code PENDING}. */
  public @Nullable Instant pauseEnd() {
    return waiting == null ? null : waiting.pausedUntil();
  }

  /** Whether the trade has settled, though one of its legs has yet to reach this ledger. */
  public boolean isDecided() {
    return waiting != null && waiting.legToCome() != null;
  }

  /** Whether it is matched, and its counterparty has yet to ask for a cancel. */
  public boolean needsConsentToCancel() {
    return matching == Matching.MATCHED && !Boolean.TRUE.equals(counterpartyCancelRequested);
  }

  /** Whether a loss has ended it, or what was left of it. */
  public boolean wasLost() {
    return status == InstructionStatus.LOST
        || (parts != null && parts.rest() == InstructionStatus.LOST);
  }

  /**
   * A block's state for each message that it was gathered from, and whose share it still has. There
   * are none for one that 0.6.0 let go on in parts, since no message's terms are what settles.
   */
  public List<InstructionState> pooledParts() {
    return listedParts().stream().map(this::of).toList();
  }

  private List<Pool.Part> listedParts() {
    return pool == null || pool.parts() == null || parts != null ? List.of() : pool.parts();
  }

  /** Those, and this one too unless they make up all of it. */
  public List<InstructionState> ofEachPart() {
    List<InstructionState> all = new ArrayList<>(pooledParts());
    List<InstructionRequest.Share> accounts =
        instruction == null ? null : instruction.securitiesAllocations();
    if (all.size() < (accounts == null ? 1 : accounts.size())) {
      all.add(this);
    }
    return all;
  }

  /** The state for the message with this reference, if it is one of them, or else this one. */
  public InstructionState ofPart(String part) {
    return listedParts().stream()
        .filter(one -> one.reference().equals(part))
        .findAny()
        .map(this::of)
        .orElse(this);
  }

  private InstructionState of(Pool.Part part) {
    Pool whole = requireNonNull(pool);
    return copy(
        part.reference(),
        status,
        part.of(requireNonNull(instruction)),
        null,
        part.description(),
        new Pool(whole.id(), whole.size(), null));
  }

  public InstructionState withStatus(InstructionStatus other) {
    return copy(reference, other, instruction, matchedAmount, description, pool);
  }

  private InstructionState copy(
      String reference,
      InstructionStatus other,
      @Nullable InstructionRequest instruction,
      @Nullable String matchedAmount,
      @Nullable Description description,
      @Nullable Pool pool) {
    return new InstructionState(
        reference,
        client,
        other,
        cancelRequested,
        held,
        holdRevision,
        priority,
        priorityRevision,
        waiting,
        timeline,
        ticket,
        settlesFrom,
        dueAt,
        event,
        finishedAt,
        instruction,
        move,
        issue,
        redemption,
        consistency,
        matching,
        matchedAmount,
        counterpartyCancelRequested,
        nearMiss,
        businessDay,
        settledOtherwise,
        description,
        pool,
        parts,
        claimDue);
  }
}
