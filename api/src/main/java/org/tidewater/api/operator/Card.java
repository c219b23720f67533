package org.tidewater.api.operator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All that has changed about an operator since its {@link Contact}, signed by its authority.
 *
 * @param editions the latest, after each earlier one that a reader needs in order to get from the
 *     first authority to the present one
 */
public record Card(int version, String operator, List<Edition> editions) {
  private static final int MAX_EDITIONS = 64;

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
    return editions.isEmpty() ? 0 : editions.getLast().number();
  }

  public Optional<Edition> latest() {
    return editions.isEmpty() ? Optional.empty() : Optional.of(editions.getLast());
  }

  /**
   * Whether putting this card in that one's place would undo a move or a change of authority. That
   * happens when it was signed in a folder that had missed one.
   */
  public boolean undoesChangeIn(Card held) {
    if (held.editions.isEmpty()) {
      return false;
    } else if (editions.isEmpty()) {
      return held.editions.stream()
          .anyMatch(edition -> edition.authorities().size() > 1 || !edition.moves().isEmpty());
    }
    Edition own = editions.getLast();
    Edition other = held.editions.getLast();
    Set<String> past = new HashSet<>();
    held.editions.forEach(edition -> past.addAll(edition.authorities()));
    boolean revives =
        own.authorities().stream()
            .anyMatch(each -> past.contains(each) && !other.authorities().contains(each));
    boolean lacksNewest =
        editions.stream()
            .noneMatch(edition -> edition.authorities().contains(other.authorities().getLast()));
    return revives || lacksNewest || !other.moves().stream().allMatch(own::keeps);
  }

  /** The serials that that card revokes and this one does not, unless it retires an authority. */
  public List<String> forgetsRevoked(Card held) {
    if (held.editions.isEmpty()) {
      return List.of();
    }
    Edition other = held.editions.getLast();
    if (latest().filter(own -> !own.authorities().containsAll(other.authorities())).isPresent()) {
      return List.of();
    }
    List<String> revoked = latest().map(Edition::revoked).orElse(List.of());
    return other.revoked().stream().filter(serial -> !revoked.contains(serial)).toList();
  }

  /** Adds an edition, and drops the one before it unless that one changed the authorities. */
  public Card with(Edition next) {
    List<Edition> kept = new ArrayList<>(editions);
    int size = kept.size();
    if (size > 1 && kept.getLast().authorities().equals(kept.get(size - 2).authorities())) {
      kept.removeLast();
    }
    kept.add(next);
    return new Card(version, operator, kept);
  }
}
