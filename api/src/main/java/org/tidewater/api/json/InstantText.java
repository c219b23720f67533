package org.tidewater.api.json;

import java.time.DateTimeException;
import java.time.Instant;
import org.tidewater.api.text.Times;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Spells an {@link Instant} as Jackson does, at a fraction of its cost. Every outcome has one. */
final class InstantText {
  private InstantText() {}

  static SimpleModule module() {
    return new SimpleModule("moments")
        .addSerializer(Instant.class, new InstantWriter())
        .addDeserializer(Instant.class, new InstantReader());
  }

  private static final class InstantWriter extends ValueSerializer<Instant> {
    @Override
    public void serialize(Instant moment, JsonGenerator out, SerializationContext context) {
      out.writeString(Times.format(moment));
    }
  }

  private static final class InstantReader extends ValueDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser in, DeserializationContext context) {
      try {
        return Times.instant(in.getString());
      } catch (DateTimeException e) {
        throw context.weirdStringException(in.getString(), Instant.class, e.getMessage());
      }
    }
  }
}
