package org.tidewater.api.rows;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Matching;

/** An enum's constants, spelt as in JSON. */
final class Words<E extends Enum<E>> {
  static final Words<InstructionRequest.Side> SIDES = new Words<>(InstructionRequest.Side.class);
  static final Words<InstructionStatus> STATUSES = new Words<>(InstructionStatus.class);
  static final Words<Matching> MATCHINGS = new Words<>(Matching.class);

  private final Map<E, String> words;
  private final Map<String, E> constants = new HashMap<>();

  private Words(Class<E> type) {
    words = new EnumMap<>(type);
    for (E constant : type.getEnumConstants()) {
      words.put(constant, Json.name(constant));
      constants.put(Json.name(constant), constant);
    }
  }

  String of(@Nullable E constant) {
    return constant == null ? "" : requireNonNull(words.get(constant));
  }

  /** Null for an empty cell, or an unknown word. */
  @Nullable E find(@Nullable String word) {
    return constants.get(word);
  }
}
