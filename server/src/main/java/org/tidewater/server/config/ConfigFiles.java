package org.tidewater.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.port.HostId;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * Reads and writes records as versioned JSON files. A component is required unless it is {@link
 * Nullable}, and a setting that is not known is an error.
 */
public final class ConfigFiles {
  private static final long MAX_BYTES = 64 << 20;
  private static final Map<String, Record> DEFAULTS =
      Map.of("ladder", Ladder.DEFAULT, "limits", Limits.DEFAULT, "tuning", Tuning.DEFAULT);
  private static final JsonMapper JSON = mapper();

  private ConfigFiles() {}

  public static NodeConfig readNode(Path file) throws IOException {
    return read(file, NodeConfig.class, NodeConfig.VERSION);
  }

  public static String toJson(Record value) {
    JsonNode tree = JSON.valueToTree(value);
    dropNulls(tree);
    return JSON.writeValueAsString(tree) + "\n";
  }

  /** Any part of a ladder, limits or tuning may be left out, and has its default. */
  public static <T extends Record> T read(Path file, Class<T> type, int version)
      throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_BYTES) {
      throw new ConfigException(file, "expected a JSON file of at most 64 MiB", null);
    }
    try (InputStream in = Files.newInputStream(file)) {
      if (!(JSON.readTree(in) instanceof ObjectNode root)
          || root.path("version").intValue(0) != version) {
        throw new ConfigException(file, "version: this release reads version " + version, null);
      }
      dropNulls(root);
      for (RecordComponent component : type.getRecordComponents()) {
        Record defaults = DEFAULTS.get(component.getName());
        if (defaults != null) {
          fillIn(root, component.getName(), JSON.valueToTree(defaults));
        }
      }
      return JSON.treeToValue(root, type);
    } catch (JacksonException e) {
      throw new ConfigException(file, describe(e), null);
    }
  }

  private static void fillIn(ObjectNode root, String name, ObjectNode defaults) {
    if (root.get(name) instanceof ObjectNode given) {
      root.set(name, defaults.setAll(given));
    } else {
      root.putIfAbsent(name, defaults);
    }
  }

  /** A null is the same as a setting that is left out. */
  private static void dropNulls(JsonNode node) {
    switch (node) {
      case ObjectNode object -> object.removeNulls();
      case ArrayNode array -> array.removeNulls();
      default -> {}
    }
    node.forEach(ConfigFiles::dropNulls);
  }

  private static String describe(JacksonException error) {
    if (error instanceof StreamReadException && error.getPath().isEmpty()) {
      // The parser's own words would quote the text, which may be a token pasted by mistake.
      return "not JSON, at line %d, column %d: look for a missing quote or comma, or a setting that is given twice"
          .formatted(error.getLocation().getLineNr(), error.getLocation().getColumnNr());
    }
    StringBuilder setting = new StringBuilder();
    for (JacksonException.Reference step : error.getPath()) {
      String name = step.getPropertyName();
      setting.append(name == null ? "[" + step.getIndex() + "]" : "." + name);
    }
    return setting.isEmpty() ? cure(error) : setting.substring(1) + ": " + cure(error);
  }

  private static String cure(JacksonException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "no such setting; the settings here are " + unknown.getKnownPropertyIds();
    } else if (error.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    } else if (error.getOriginalMessage().startsWith("Missing required creator property")) {
      return "this setting is required";
    } else if (error instanceof MismatchedInputException wrong && wrong.getTargetType() != null) {
      return "must be " + spelling(wrong.getTargetType());
    }
    return error.getOriginalMessage();
  }

  private static String spelling(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    } else if (type == boolean.class || type == Boolean.class) {
      return "true or false";
    } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
      return "a whole number";
    } else if (Collection.class.isAssignableFrom(type)) {
      return "a list, in [ ]";
    }
    return type == String.class ? "text, in quotes" : "an object, in { }";
  }

  private static JsonMapper mapper() {
    SimpleModule texts = new SimpleModule();
    asText(texts, LedgerName.class, LedgerName::new);
    asText(texts, ClientId.class, ClientId::new);
    asText(texts, HostId.class, HostId::new);
    asText(texts, Address.class, Address::parse);
    return JsonMapper.builder()
        .addModule(texts)
        .annotationIntrospector(new RequiredUnlessNullable())
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
        .enable(SerializationFeature.INDENT_OUTPUT)
        .build();
  }

  private static <T> void asText(SimpleModule module, Class<T> type, Function<String, T> parse) {
    module.addSerializer(type, ToStringSerializer.instance);
    module.addDeserializer(
        type,
        new ValueDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context) {
            return parse.apply(context.readValue(parser, String.class));
          }
        });
  }

  private static final class RequiredUnlessNullable extends JacksonAnnotationIntrospector {
    @Override
    public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      if (member instanceof AnnotatedParameter parameter && member.getDeclaringClass().isRecord()) {
        var component = member.getDeclaringClass().getRecordComponents()[parameter.getIndex()];
        return !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      }
      return null;
    }
  }
}
