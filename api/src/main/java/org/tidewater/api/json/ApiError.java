package org.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.jspecify.annotations.Nullable;

/**
 * Why a request, or one item of a batch, failed.
 *
 * @param field the JSON field, query parameter or header at fault, if there is one
 * @param retry whether the same request may succeed later
 */
public record ApiError(ErrorCode code, @Nullable String field, String message, boolean retry) {
  /** The body of every reply that is not a success. */
  public record Reply(ApiError error) {}

  public static ApiError of(ErrorCode code, @Nullable String field, String message) {
    return new ApiError(code, field, message, code.isWorthRetrying());
  }

  /** What this error comes to, if an earlier copy of the write went unanswered. */
  public ApiError afterDoubt() {
    return code.isLasting() || isInDoubt()
        ? this
        : of(
            ErrorCode.UNKNOWN_OUTCOME,
            field,
            message + "; an unanswered attempt may still take effect, and sending again is safe");
  }

  /** Whether the write may have acted, or may yet, so that it must not be called refused. */
  @JsonIgnore
  public boolean isInDoubt() {
    return code == ErrorCode.UNKNOWN_OUTCOME;
  }

  @Override
  public String toString() {
    return (field == null ? "" : field + ": ") + message + " (" + Json.name(code) + ")";
  }
}
