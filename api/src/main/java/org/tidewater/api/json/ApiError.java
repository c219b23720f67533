package org.tidewater.api.json;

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

  @Override
  public String toString() {
    return (field == null ? "" : field + ": ") + message + " (" + Json.name(code) + ")";
  }
}
