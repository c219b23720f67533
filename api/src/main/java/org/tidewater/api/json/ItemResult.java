package org.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** What became of one item of a batch. Exactly one of the two is present. */
public record ItemResult<T>(@Nullable T ok, @Nullable ApiError error) {
  public static <T> ItemResult<T> of(T value) {
    return new ItemResult<>(value, null);
  }

  public static <T> ItemResult<T> failed(ApiError error) {
    return new ItemResult<>(null, error);
  }

  public T orThrow() {
    if (error != null) {
      throw new ApiException(error);
    }
    return requireNonNull(ok);
  }
}
