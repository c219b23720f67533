package org.tidewater.ledger.section;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * One part of a ledger's stored state.
 *
 * @param tag its name in every snapshot
 * @param freezer takes the part as it is now, quickly, for another thread to write out
 * @param restorer fills the part while it is still empty. It is not called if the tag is absent
 */
public record Section(String tag, Supplier<Frozen> freezer, Consumer<ByteReader> restorer) {
  private static final JsonSetter.Value EMPTY = JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
  private static final JsonInclude.Value UNLESS_ZERO =
      JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_DEFAULT);
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .withConfigOverride(List.class, list -> list.setNullHandling(EMPTY))
          .withConfigOverride(Map.class, map -> map.setNullHandling(EMPTY))
          .withConfigOverride(long.class, number -> number.setIncludeAsProperty(UNLESS_ZERO))
          .withConfigOverride(int.class, number -> number.setIncludeAsProperty(UNLESS_ZERO))
          .withConfigOverride(boolean.class, flag -> flag.setIncludeAsProperty(UNLESS_ZERO))
          .build();

  /** For flat state that is small enough to be written between two commands. */
  public static Section flat(String tag, Consumer<ByteWriter> writer, Consumer<ByteReader> reader) {
    return new Section(tag, () -> Frozen.copyOf(writer), reader);
  }

  /**
   * For state that is small and seldom changes: a record, stored as JSON. A component that is
   * absent is read as zero, false, null or an empty list or map, and an unknown one is refused.
   *
   * @param copier shares nothing mutable with the ledger, and gives every collection a fixed order
   */
  public static <T extends Record> Section ofRecord(
      String tag, Class<T> type, Supplier<T> copier, Consumer<T> restorer) {
    return new Section(
        tag,
        () -> {
          T copy = copier.get();
          return out -> {
            byte[] json = JSON.writeValueAsBytes(copy);
            out.writeRaw(json, 0, json.length);
          };
        },
        in -> restorer.accept(readRecord(in, type)));
  }

  /** The whole of a section that {@link #ofRecord} made. */
  public static <T extends Record> T readRecord(ByteReader in, Class<T> type) {
    try {
      return JSON.readValue(in.readRaw(in.remaining()), type);
    } catch (JacksonException e) {
      throw new MalformedException(e.getOriginalMessage());
    }
  }
}
