package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.PartialSettings;
import org.tidewater.api.json.PauseSettings;
import tools.jackson.databind.JsonNode;

/** Holds every JSON body of the OpenAPI document, at every depth, to the record that carries it. */
class OpenApiTypesTest {
  private static final List<Class<?>> RECORDS =
      new ClassFileImporter()
              .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
              .importPackages("org.tidewater.api", "org.tidewater.server.http")
              .stream()
              .filter(JavaClass::isRecord)
              .<Class<?>>map(JavaClass::reflect)
              .toList();

  /** These are longs in the code, and never come near 32 bits. */
  private static final Pattern SMALL = Pattern.compile(".*_revision|.*\\.row|Ladder\\..*");

  private final JsonNode document;
  private final List<String> faults = new ArrayList<>();
  private final Set<String> reached = new HashSet<>();

  OpenApiTypesTest() throws IOException {
    try (InputStream in = HttpApi.class.getResourceAsStream("openapi.json")) {
      document = Json.MAPPER.readTree(in);
    }
  }

  @Test
  void everyBodyHasTheFieldsTypesAndConstantsOfItsRecord() {
    checkBodies();

    assertThat(faults).isEmpty();
    assertThat(document.at("/components/schemas").properties())
        .filteredOn(schema -> schema.getValue().has("properties"))
        .map(Map.Entry::getKey)
        .isSubsetOf(reached);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /Timeline/properties          | unknown           | {"type": "string"}
          /Share/properties             | amount            | {"type": "integer"}
          /Receipt                      | required          | ["ticket"]
          /InstructionStatus            | x-extensible-enum | ["pending"]
          /WhoAmI/properties            | last_event        | {"type": "integer", "format": "int32"}
          """)
  void aWrongSchemaIsNoticed(String schema, String key, String value) {
    document.at("/components/schemas" + schema).asObject().set(key, Json.MAPPER.readTree(value));

    checkBodies();

    assertThat(faults).isNotEmpty();
  }

  @Test
  void noTwoOperationsShareAnId() {
    assertThat(document.get("paths").findValues("operationId")).doesNotHaveDuplicates();
  }

  /** A generated client would parse such a body as one JSON document. */
  @Test
  void onlyJsonHasAStructure() {
    for (JsonNode content : document.get("paths").findValues("content")) {
      assertThat(content.properties())
          .filteredOn(type -> !type.getKey().equals("application/json"))
          .allMatch(type -> type.getValue().at("/schema/type").asString("").equals("string"));
    }
  }

  private void checkBodies() {
    for (JsonNode body : document.findValues("application/json")) {
      if (resolve(body.get("schema")).has("properties")) {
        check(body.get("schema"), recordOf(body.get("schema")), body.get("schema").toString());
      }
    }
  }

  /** The record that has just this schema's fields. */
  private @Nullable Type recordOf(JsonNode schema) {
    Set<String> fields = Set.copyOf(resolve(schema).path("properties").propertyNames());
    return RECORDS.stream().filter(type -> fieldsOf(type).equals(fields)).findFirst().orElse(null);
  }

  private void check(JsonNode given, @Nullable Type type, String place) {
    JsonNode schema = resolve(given);
    switch (type) {
      case null -> faults.add(place + ": no record has these fields");
      case TypeVariable<?> _ -> check(given, recordOf(given), place);
      case ParameterizedType generic -> {
        Class<?> raw = (Class<?>) generic.getRawType();
        Type[] arguments = generic.getActualTypeArguments();
        if (Collection.class.isAssignableFrom(raw)) {
          check(schema.path("items"), arguments[0], place + "[]");
        } else if (Map.class.isAssignableFrom(raw) && schema.has("properties")) {
          schema.get("properties").forEach(value -> check(value, arguments[1], place + "{}"));
        } else if (Map.class.isAssignableFrom(raw)) {
          check(schema.path("additionalProperties"), arguments[1], place + "{}");
        } else {
          check(given, raw, place);
        }
      }
      case Class<?> record when record.isRecord() -> checkRecord(schema, record, place);
      case Class<?> constants when constants.isEnum() -> checkEnum(schema, constants, place);
      default -> checkValue(schema, spelling(type), place);
    }
  }

  private void checkRecord(JsonNode schema, Class<?> record, String place) {
    expect(fieldsOf(record), Set.copyOf(schema.path("properties").propertyNames()), place);
    for (RecordComponent component : record.getRecordComponents()) {
      String field = fieldOf(component);
      JsonNode property = schema.path("properties").path(field);
      check(property, component.getGenericType(), record.getSimpleName() + "." + field);
      boolean isRequired =
          schema.path("required").valueStream().anyMatch(name -> name.asString().equals(field));
      // A request's record has null for what is missing, so that the refusal can name the field.
      boolean isReply =
          schema.path("additionalProperties").asBoolean(false)
              && record != PauseSettings.Setting.class
              && record != PartialSettings.Setting.class;
      if (isRequired
          && isReply
          && component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        faults.add(place + ": " + field + " is required, but may be absent");
      }
    }
  }

  private void checkEnum(JsonNode schema, Class<?> constants, String place) {
    JsonNode listed = schema.has("enum") ? schema.get("enum") : schema.path("x-extensible-enum");
    expect(
        Arrays.stream(constants.getEnumConstants())
            .filter(constant -> constant != ErrorCode.OTHER)
            .map(constant -> Json.name((Enum<?>) constant))
            .collect(Collectors.toSet()),
        listed.valueStream().map(JsonNode::asString).collect(Collectors.toSet()),
        place);
  }

  /** Generators give an integer 32 bits unless its format says otherwise. */
  private void checkValue(JsonNode schema, String inCode, String place) {
    expect(inCode.equals("int64") ? "integer" : inCode, schema.path("type").asString(""), place);
    if (inCode.equals("int64") && !SMALL.matcher(place).matches()) {
      expect(inCode, schema.path("format").asString("int32"), place);
    }
  }

  private static String spelling(Type type) {
    if (type == long.class || type == Long.class) {
      return "int64";
    } else if (type == int.class || type == Integer.class) {
      return "integer";
    } else if (type == boolean.class || type == Boolean.class) {
      return "boolean";
    } else if (type == double.class || type == Double.class) {
      return "number";
    }
    return type == String.class || type == Instant.class ? "string" : type.getTypeName();
  }

  private void expect(Object inCode, Object inDocument, String place) {
    if (!inCode.equals(inDocument)) {
      faults.add("%s: the code has %s, and the document %s".formatted(place, inCode, inDocument));
    }
  }

  private JsonNode resolve(JsonNode schema) {
    if (!schema.has("$ref")) {
      return schema;
    }
    String pointer = schema.get("$ref").asString().substring(1);
    reached.add(pointer.substring(pointer.lastIndexOf('/') + 1));
    return document.requiredAt(pointer);
  }

  private static Set<String> fieldsOf(Class<?> record) {
    return Arrays.stream(record.getRecordComponents())
        .map(OpenApiTypesTest::fieldOf)
        .collect(Collectors.toSet());
  }

  private static String fieldOf(RecordComponent component) {
    return component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}
