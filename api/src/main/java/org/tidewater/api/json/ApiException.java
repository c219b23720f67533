package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/** Carries an {@link ApiError}. It is an answer and not a bug, so it has no stack trace. */
public final class ApiException extends RuntimeException {
  private final ApiError error;
  private final boolean replied;

  public ApiException(ApiError error) {
    this(error, false);
  }

  public ApiException(ApiError error, boolean replied) {
    super(error.toString(), null, false, false);
    this.replied = replied;
    this.error = error;
  }

  public ApiException(ErrorCode code, @Nullable String field, String message) {
    this(ApiError.of(code, field, message));
  }

  /** The error with which a client's future failed, or null if it failed some other way. */
  public static @Nullable ApiError errorOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ApiException api) {
        return api.error;
      }
    }
    return null;
  }

  /** Whether a replica refused a call's last try, and was not silent or out of reach. */
  public boolean wasReplied() {
    return replied;
  }

  public ApiError error() {
    return error;
  }
}
