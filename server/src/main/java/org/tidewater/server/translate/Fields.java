package org.tidewater.server.translate;

import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;

/** Reads one field, and names it if it is missing or wrong. */
public final class Fields {
  private Fields() {}

  /** The parser refuses with an {@link IllegalArgumentException} whose message states the rule. */
  public static <S, T> T required(String field, @Nullable S value, Function<S, T> parser) {
    if (value == null) {
      throw new ApiException(ErrorCode.MISSING_FIELD, field, "this field is required");
    }
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw invalid(field, String.valueOf(e.getMessage()));
    }
  }

  public static <S, T> @Nullable T optional(
      String field, @Nullable S value, Function<S, T> parser) {
    return value == null ? null : required(field, value, parser);
  }

  public static ApiException invalid(String field, String message) {
    return new ApiException(ErrorCode.INVALID_VALUE, field, message);
  }

  /** How a choice among constants is put to a client. */
  public static String choices(Object[] constants) {
    return Arrays.stream(constants)
        .map(constant -> Json.name((Enum<?>) constant))
        .collect(Collectors.joining(", ", "one of ", ""));
  }
}
