package org.tidewater.server.http.route;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;

/**
 * The head of a request that is allowed to go on.
 *
 * @param path what follows the ledger's name, still percent-encoded
 */
public record Request(
    Caller caller,
    Endpoint endpoint,
    String path,
    Map<String, List<String>> query,
    HttpHeaders headers) {
  private enum Flag {
    TRUE,
    FALSE
  }

  public Request {
    query.forEach((name, values) -> {
      if (!endpoint.parameters().contains(name)) {
        throw new ApiException(
            ErrorCode.UNKNOWN_FIELD,
            Documents.shortened(name),
            "no such parameter; the parameters here are " + endpoint.parameters());
      }
      if (values.size() > 1) {
        throw Fields.invalid(name, "this parameter is given more than once");
      }
    });
  }

  public Reference reference() {
    // In a path, unlike a query, a plus sign stands for itself.
    return Fields.required(
        "reference",
        Endpoint.referenceIn(path).replace("+", "%2B"),
        encoded -> new Reference(QueryStringDecoder.decodeComponent(encoded)));
  }

  /** Whose references or events are meant: the caller's own, unless it names another client. */
  public ClientId client() {
    return Objects.requireNonNullElse(parameter("client", ClientId::new), caller.client());
  }

  public <T> @Nullable T parameter(String name, Function<String, T> parser) {
    List<String> values = query.get(name);
    return values == null ? null : Fields.required(name, values.getFirst(), parser);
  }

  public long number(String name, long least, long most, long otherwise) {
    return Objects.requireNonNullElse(
        parameter(name, text -> parseNumber(text, least, most)), otherwise);
  }

  /** The revision that the sender last saw. Without one, a late copy could undo a later control. */
  public Revision revision(Field field) {
    String name = Json.name(field);
    Long seen = parameter(name, text -> parseNumber(text, 0, Long.MAX_VALUE));
    if (seen == null) {
      throw new ApiException(
          ErrorCode.MISSING_FIELD,
          name,
          "add the query parameter %s=N, so that a late copy undoes nothing; read N from %s"
              .formatted(name, sourceOf(field)));
    }
    return new Revision(seen);
  }

  private static String sourceOf(Field revision) {
    return switch (revision) {
      case HOLD_REVISION, PRIORITY_REVISION -> "GET instructions/{reference}";
      case SUSPENSION_REVISION -> "the child's link in GET condition?consistency=fresh";
      case ACTION_REVISION -> "GET corporate-actions";
      case RULE_REVISION -> "GET approvals/rule";
      case CHANGES_REVISION -> "GET changes";
      case PAUSE_REVISION -> "GET pause";
      case PARTIALS_REVISION -> "GET partials";
      default -> "GET condition?consistency=fresh";
    };
  }

  public <E extends Enum<E>> @Nullable E choice(String name, E[] constants) {
    return parameter(name, text -> constant(text, constants));
  }

  /** Those in a list separated by commas, or all if the parameter is left out. */
  public <E extends Enum<E>> Set<E> choices(String name, E[] constants) {
    Set<E> chosen =
        parameter(
            name,
            text ->
                Arrays.stream(text.split(",", -1))
                    .map(item -> constant(item, constants))
                    .collect(Collectors.toSet()));
    return chosen != null ? chosen : Set.of(constants);
  }

  public static <E extends Enum<E>> E constant(String text, E[] constants) {
    return Arrays.stream(constants)
        .filter(constant -> Json.name(constant).equals(text))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("must be " + Fields.choices(constants)));
  }

  public Consistency consistency() {
    return Objects.requireNonNullElse(
        choice("consistency", Consistency.values()), Consistency.FRESH);
  }

  /** A list separated by commas, which is empty if it is left out. */
  public List<String> names(String name) {
    return Objects.requireNonNullElse(
        parameter(name, names -> List.of(names.split(",", -1))), List.of());
  }

  public boolean flag(String name) {
    return choice(name, Flag.values()) == Flag.TRUE;
  }

  public int pageSize() {
    return (int) number("limit", 1, Wire.MAX_PAGE_SIZE, Wire.DEFAULT_PAGE_SIZE);
  }

  public static long parseNumber(String text, long least, long most) {
    String rule = "must be a whole number from " + least + " to " + most;
    try {
      long number = Long.parseLong(text);
      if (number < least || number > most) {
        throw new IllegalArgumentException(rule);
      }
      return number;
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }
}
