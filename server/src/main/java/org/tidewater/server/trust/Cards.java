package org.tidewater.server.trust;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.PublicFiles;

/** A file of cards: those that a process was given, or those that a host has learned. */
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

  /** The latest edition of each operator's, in order of name. Nothing is verified. */
  public static List<Card> newest(Stream<Card> cards) {
    return List.copyOf(
        cards
            .collect(
                Collectors.toMap(
                    Card::operator,
                    card -> card,
                    BinaryOperator.maxBy(Comparator.comparingInt(Card::number)),
                    TreeMap::new))
            .values());
  }

  public static String toJson(Collection<Card> cards) {
    return PublicFiles.toJson(new Cards(PublicFiles.VERSION, List.copyOf(cards)));
  }
}
