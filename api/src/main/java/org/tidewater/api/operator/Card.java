package org.tidewater.api.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that has changed about an operator since its {@link Contact}, signed by its authority. Two
 * copies of the operator's folder can each sign an edition that lacks the other's change, so a card
 * shuts out whatever any of its editions does.
 *
 * @param editions in the order in which they were taken: the latest, each that a reader needs in
 *     order to get from the first authority to the present one, and each that shuts out more
 */
public record Card(int version, String operator, List<Edition> editions) {
  private static final int MAX_EDITIONS = 128;

  public Card {
    PublicFiles.checkVersion(version);
    Contact.checkName("an operator", operator);
    editions = List.copyOf(editions);
    if (editions.size() > MAX_EDITIONS) {
      throw new IllegalArgumentException("a card has at most " + MAX_EDITIONS + " editions");
    }
  }

  /** The card of an operator about which nothing has changed. */
  public static Card blank(String operator) {
    return new Card(PublicFiles.VERSION, operator, List.of());
  }

  /** The latest edition's number, or 0. */
  public int number() {
    return latest().map(Edition::number).orElse(0);
  }

  public Optional<Edition> latest() {
    return editions.stream().max(Comparator.comparingInt(Edition::number));
  }

  public boolean revokes(String serial) {
    return editions.stream().anyMatch(edition -> edition.revoked().contains(serial));
  }

  /** Where the host last went, if it has moved. */
  public Optional<Edition.Move> moveOf(String host) {
    return editions.stream()
        .flatMap(edition -> edition.moveOf(host).stream())
        .max(Comparator.comparingInt(Edition.Move::edition).thenComparing(Edition.Move::address));
  }

  /** Those that count now, oldest first. A blank card has none. */
  public List<String> authorities() {
    return authoritiesAfter(editions);
  }

  /** Those that once counted, and never will again. */
  public List<String> retired() {
    List<String> present = authorities();
    return editions.stream()
        .flatMap(edition -> edition.authorities().stream())
        .distinct()
        .filter(each -> !present.contains(each))
        .toList();
  }

  private static List<String> authoritiesAfter(List<Edition> editions) {
    List<String> present = List.of();
    Set<String> seen = new HashSet<>();
    int highest = 0;
    for (Edition edition : editions) {
      List<String> named = edition.authorities();
      List<String> before = present;
      // One that does not know of the newest authority has a say only if it brings a later one.
      if (before.isEmpty()
          || named.contains(before.getLast())
          || (edition.number() > highest && !seen.contains(named.getLast()))) {
        present = named.stream().filter(ca -> before.contains(ca) || !seen.contains(ca)).toList();
      }
      seen.addAll(named);
      highest = Math.max(highest, edition.number());
    }
    return present;
  }

  /** Whether taking this edition would change anything. */
  public boolean lacks(Edition edition) {
    return !editions.contains(edition)
        && (edition.number() > number()
            || !revoked().containsAll(edition.revoked())
            || !edition.moves().stream().allMatch(this::keeps)
            || !authorities().equals(authoritiesAfter(followedBy(edition))));
  }

  public boolean lacksAnyOf(Card other) {
    return other.editions.stream().anyMatch(this::lacks);
  }

  /**
   * Whether this card alone would undo a move or a change of authority in that one. That happens
   * when it was signed in a folder that had missed one.
   */
  public boolean undoesChangeIn(Card held) {
    if (held.editions.isEmpty()) {
      return false;
    } else if (editions.isEmpty()) {
      return held.editions.stream()
          .anyMatch(edition -> edition.authorities().size() > 1 || !edition.moves().isEmpty());
    }
    String newest = held.authorities().getLast();
    return !Collections.disjoint(authorities(), held.retired())
        || editions.stream().noneMatch(edition -> edition.authorities().contains(newest))
        || !held.editions.stream().flatMap(each -> each.moves().stream()).allMatch(this::keeps);
  }

  /** The serials that that card revokes and this one does not. */
  public List<String> forgetsRevoked(Card held) {
    Set<String> own = revoked();
    return held.revoked().stream().filter(serial -> !own.contains(serial)).toList();
  }

  /** Adds an edition, and drops each that it covers, unless that one changed the authorities. */
  public Card with(Edition next) {
    List<Edition> kept = new ArrayList<>();
    for (Edition edition : editions) {
      if (kept.isEmpty()
          || !edition.authorities().equals(kept.getLast().authorities())
          || edition.number() > next.number()
          || !next.covers(edition)) {
        kept.add(edition);
      }
    }
    kept.add(next);
    return new Card(version, operator, kept);
  }

  private List<Edition> followedBy(Edition next) {
    return Stream.concat(editions.stream(), Stream.of(next)).toList();
  }

  private Set<String> revoked() {
    Set<String> all = new LinkedHashSet<>();
    editions.forEach(edition -> all.addAll(edition.revoked()));
    return all;
  }

  private boolean keeps(Edition.Move move) {
    return editions.stream().anyMatch(edition -> edition.keeps(move));
  }
}
