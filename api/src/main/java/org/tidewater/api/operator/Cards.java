package org.tidewater.api.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A file of cards: those that a process was given, or those that a host or a client has learned.
 */
public record Cards(int version, List<Card> cards) {
  /** The optional file beside a process's configuration. */
  public static final String GIVEN = "cards.json";

  public Cards {
    PublicFiles.checkVersion(version);
    cards = List.copyOf(cards);
  }

  public static List<Card> read(Path file) throws IOException {
    return Files.exists(file)
        ? PublicFiles.read(file, Cards.class, "a file of operators' cards").cards()
        : List.of();
  }

  /** In order of name, less each that adds nothing to another. Nothing is verified. */
  public static List<Card> newest(Stream<Card> cards) {
    Map<String, List<Card>> byOperator = new TreeMap<>();
    cards.forEach(card -> {
      List<Card> kept = byOperator.computeIfAbsent(card.operator(), _ -> new ArrayList<>());
      if (kept.stream().allMatch(other -> other.lacksAnyOf(card))) {
        kept.removeIf(other -> !card.lacksAnyOf(other));
        kept.add(card);
      }
    });
    return byOperator.values().stream().flatMap(List::stream).toList();
  }

  public static String toJson(Collection<Card> cards) {
    return PublicFiles.toJson(new Cards(PublicFiles.VERSION, List.copyOf(cards)));
  }
}
