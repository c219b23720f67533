package org.tidewater.simulator.seed;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.simulator.world.Draw;

/**
 * Narrows a seed to where a bug would show.
 *
 * @param stage the only one to run, or null for all that the seed draws
 * @param draws how these come out, whatever the seed
 */
public record Aim(@Nullable Stage stage, Map<Draw, Boolean> draws) {
  public static final Aim NONE = new Aim(null, Map.of());

  private static final String NO = "no-";

  /** Reads words such as {@code traffic,keepers,no-cheaters}. */
  public static Aim parse(String text) {
    Stage stage = null;
    Map<Draw, Boolean> draws = new EnumMap<>(Draw.class);
    for (String word : text.strip().split("[,\\s]+", -1)) {
      Optional<Stage> named = find(Stage.values(), word);
      if (named.isPresent() && stage != null) {
        throw new IllegalArgumentException("an aim has one stage at most");
      } else if (named.isPresent()) {
        stage = named.get();
        stage.needs().forEach((draw, outcome) -> fix(draws, draw, outcome));
      } else {
        boolean outcome = !word.startsWith(NO);
        Draw draw =
            find(Draw.values(), outcome ? word : word.substring(NO.length()))
                .orElseThrow(() -> unknown(word));
        fix(draws, draw, outcome);
      }
    }
    return new Aim(stage, Map.copyOf(draws));
  }

  /** Whether a seed runs this stage, given whether it drew it. */
  boolean plays(Stage candidate, boolean drawn) {
    return stage == null ? drawn : stage == candidate;
  }

  private static void fix(Map<Draw, Boolean> draws, Draw draw, boolean outcome) {
    if (draws.computeIfAbsent(draw, _ -> outcome) != outcome) {
      throw new IllegalArgumentException("no seed is both with and without " + wordOf(draw));
    }
  }

  private static IllegalArgumentException unknown(String word) {
    return new IllegalArgumentException(
        "'%s' is none of the stages %s, nor of the draws %s"
            .formatted(word, wordsOf(Stage.values()), wordsOf(Draw.values())));
  }

  private static <T extends Enum<T>> Optional<T> find(T[] values, String word) {
    return Arrays.stream(values).filter(value -> wordOf(value).equals(word)).findFirst();
  }

  private static List<String> wordsOf(Enum<?>[] values) {
    return Arrays.stream(values).map(Aim::wordOf).toList();
  }

  private static String wordOf(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
