package org.tidewater.files.iso;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;

/** What became of a {@link ServiceRequest}. */
public sealed interface ServiceAnswer {
  ServiceRequest request();

  /** The instruction stands as was asked. For a query, it was found. */
  record Done(ServiceRequest request, InstructionState state) implements ServiceAnswer {}

  /** The ledger has the request, but the instruction may settle before it acts. */
  record Pending(ServiceRequest request, String code, String why) implements ServiceAnswer {}

  /** The request is sound, but the instruction's state or the ledger's does not allow it. */
  record Denied(ServiceRequest request, String code, String why) implements ServiceAnswer {}

  /** The request is malformed, is a duplicate, or fits no instruction. */
  record Rejected(ServiceRequest request, String code, String why) implements ServiceAnswer {}

  /** For a control that the ledger has taken, or would. {@code state} is the one after it. */
  static ServiceAnswer of(ServiceRequest request, InstructionState state) {
    // A request concerns only what has yet to settle.
    InstructionStatus status =
        state.parts() == null
            ? state.status()
            : requireNonNullElse(state.parts().rest(), state.status());
    if (request.asks() instanceof ServiceRequest.Cancel && status == InstructionStatus.CANCELLED) {
      return new Done(request, state);
    } else if (status == InstructionStatus.SETTLED || state.isDecided()) {
      return new Denied(request, "DSET", "it has settled");
    } else if (status == InstructionStatus.IRREGULAR) {
      return new Denied(request, "OTHR", "it has ended, with only one leg booked");
    } else if (status.isFinal()) {
      return new Denied(
          request,
          "DCAN",
          state.parts() == null
              ? "it has ended without settling"
              : "it has ended: " + state.parts().text(state.status()));
    }
    String underWay = "it takes effect if the attempt that is under way fails";
    return switch (request.asks()) {
      case ServiceRequest.Cancel _ ->
          state.needsConsentToCancel()
              ? new Pending(request, "CONF", "it may settle until the counterparty agrees")
              : new Pending(request, "OTHR", underWay);
      case ServiceRequest.Hold(boolean held)
          when held
              && (status == InstructionStatus.LOCKED || status == InstructionStatus.OVERDUE) ->
          new Pending(request, "OTHR", underWay);
      default -> new Done(request, state);
    };
  }

  static ServiceAnswer of(ServiceRequest request, ApiError refusal) {
    return refusal.code() == ErrorCode.UNKNOWN_REFERENCE
        ? new Rejected(request, "NRGN", refusal.toString())
        : new Denied(request, "OTHR", refusal.toString());
  }

  default boolean isRefusal() {
    return this instanceof Denied || this instanceof Rejected;
  }

  default void write(Writer out, Instant now, Market market) {
    switch (request().kind()) {
      case CANCELLATION -> Sese027.write(out, this);
      case MODIFICATION -> Sese031.write(out, this);
      case QUERY -> Sese024.writeQueried(out, this, now, market);
    }
  }
}
