package org.tidewater.server.translate;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;

/** Reads a request's body, and says in the API's own words what is wrong with a bad one. */
public final class Documents {
  private static final int MAX_FIELD_LENGTH = 100;

  private record NoFields() {}

  private Documents() {}

  public static ObjectReader readerFor(Class<?> type) {
    return Json.STRICT.readerFor(type);
  }

  /** A batch's items, unless there are too many. */
  public static List<?> items(ObjectReader batchReader, ByteBuf body) {
    List<?> items =
        Fields.required(
            "items", ((Batch<?>) Documents.read(batchReader, body)).items(), Function.identity());
    if (items.size() > Wire.MAX_BATCH_ITEMS) {
      throw Wire.tooManyItems();
    }
    return items;
  }

  public static ObjectReader batchReaderFor(Class<?> item) {
    return Json.STRICT.readerFor(
        Json.STRICT.getTypeFactory().constructParametricType(Batch.class, item));
  }

  public static <T> T read(Class<T> type, ByteBuf body) {
    return type.cast(read(readerFor(type), body));
  }

  /** A field that was passed over, such as a child to drain, would have the wrong thing done. */
  public static void requireNoFields(ByteBuf body) {
    if (body.isReadable()) {
      var _ = read(NoFields.class, body);
    }
  }

  public static Object read(ObjectReader reader, ByteBuf body) {
    Object document;
    try {
      document = reader.readValue(ByteBufUtil.getBytes(body));
    } catch (JacksonException e) {
      throw new ApiException(explain(e));
    }
    if (document == null) {
      throw new ApiException(ErrorCode.MALFORMED_REQUEST, null, "the body must be one JSON object");
    }
    return document;
  }

  /** A name that a client made up, cut to a length that is fit to send back. */
  public static String shortened(String name) {
    return name.length() <= MAX_FIELD_LENGTH ? name : name.substring(0, MAX_FIELD_LENGTH) + "...";
  }

  private static ApiError explain(JacksonException problem) {
    String field = field(problem);
    return switch (problem) {
      case UnrecognizedPropertyException unknown
          when unknown.getReferringClass() == NoFields.class ->
          ApiError.of(ErrorCode.UNKNOWN_FIELD, field, "this request takes no fields in its body");
      case UnrecognizedPropertyException unknown ->
          ApiError.of(
              ErrorCode.UNKNOWN_FIELD,
              field,
              "no such field; the fields here are "
                  + unknown.getKnownPropertyIds().stream()
                      .map(String::valueOf)
                      .sorted()
                      .collect(Collectors.joining(", ")));
      case StreamConstraintsException _ ->
          ApiError.of(
              ErrorCode.REQUEST_TOO_LARGE,
              field,
              "the JSON is nested too deep, or has too many values or too long a value");
      case MismatchedInputException mismatch when field != null ->
          ApiError.of(
              ErrorCode.INVALID_VALUE, field, "must be " + expected(mismatch.getTargetType()));
      case ValueInstantiationException refused
          when refused.getCause() instanceof IllegalArgumentException rule ->
          ApiError.of(ErrorCode.INVALID_VALUE, field, String.valueOf(rule.getMessage()));
      case InputCoercionException _ ->
          ApiError.of(ErrorCode.INVALID_VALUE, field, "the number is out of range");
      case StreamReadException syntax -> syntaxError(syntax);
      default ->
          ApiError.of(ErrorCode.MALFORMED_REQUEST, field, "the body must be one JSON object");
    };
  }

  private static ApiError syntaxError(StreamReadException syntax) {
    var place = syntax.getLocation();
    String where =
        place == null ? "" : " at line " + place.getLineNr() + ", column " + place.getColumnNr();
    return ApiError.of(
        ErrorCode.MALFORMED_REQUEST,
        field(syntax),
        "bad JSON" + where + ": " + shortened(syntax.getOriginalMessage()));
  }

  private static String expected(@Nullable Class<?> type) {
    if (type == String.class) {
      return "a string, in quotes";
    } else if (type == Integer.class || type == Long.class) {
      return "a whole number, without quotes";
    } else if (type == Boolean.class) {
      return "true or false, without quotes";
    } else if (type != null && type.isEnum()) {
      return Fields.choices(type.getEnumConstants());
    }
    return type != null && List.class.isAssignableFrom(type) ? "an array" : "an object";
  }

  private static @Nullable String field(JacksonException problem) {
    StringBuilder field = new StringBuilder();
    for (JacksonException.Reference step : problem.getPath()) {
      if (step.getPropertyName() == null) {
        field.append('[').append(step.getIndex()).append(']');
      } else {
        field.append(field.isEmpty() ? "" : ".").append(step.getPropertyName());
      }
    }
    return field.isEmpty() ? null : shortened(field.toString());
  }
}
