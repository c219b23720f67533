package org.tidewater.server.translate;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.tidewater.api.text.PartyCodes;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.PartyName;

/** Which names a ledger's cards give to which counterparty. */
public final class KnownParties {
  private static final List<Pattern> KINDS_OF_CODE = List.of(PartyCodes.BIC, PartyCodes.LEI);
  private static final Pattern IN_ONE_CASE = Pattern.compile("[A-Z0-9]+|[a-z0-9]+");
  private static final int BIC_OF_FIRM = 8;
  private static final int BIC_WITH_BRANCH = 11;

  /** For each name's key, the keys of all the names on its card. */
  private final Map<String, Set<String>> cards = new HashMap<>();

  private final Set<String> aliases = new HashSet<>();

  public KnownParties(Directory directory) {
    for (Directory.Entry entry : directory.entries()) {
      Set<String> keys = new HashSet<>();
      entry.cards().forEach(card -> card.aliases().forEach(alias -> keys.add(alias.key())));
      aliases.addAll(keys);
      keys.add(entry.name().key());
      keys.forEach(key -> cards.put(key, keys));
    }
  }

  /**
   * Whether they are on two cards, or one is a BIC or an LEI and the other's card lists only other
   * ones. A firm's full name is seldom on its card, and so shows nothing.
   */
  public boolean areTwo(String name, String other, List<String> noCodes) {
    Set<String> first = cards.get(PartyName.key(name));
    Set<String> second = cards.get(PartyName.key(other));
    if (first != null && second != null) {
      return !first.equals(second);
    }
    return first != null
        ? !noCodes.contains(other) && lacksCode(first, other)
        : second != null && !noCodes.contains(name) && lacksCode(second, name);
  }

  /** Whether that name's card has codes of this one's kind, and none is of its firm. */
  public boolean isAnotherFirms(String code, String name) {
    Set<String> card = cards.get(PartyName.key(name));
    String firm = firmOf(PartyName.key(code));
    return card != null
        && lacksCode(card, code)
        && card.stream().map(KnownParties::firmOf).noneMatch(firm::equals);
  }

  private static String firmOf(String key) {
    return PartyCodes.BIC.matcher(key).matches() ? key.substring(0, BIC_OF_FIRM) : key;
  }

  public boolean has(String name) {
    return cards.containsKey(PartyName.key(name));
  }

  private boolean lacksCode(Set<String> card, String name) {
    String code = PartyName.key(name);
    return IN_ONE_CASE.matcher(name).matches()
        && PartyCodes.isCode(code)
        && !(code.length() == BIC_WITH_BRANCH && card.contains(code.substring(0, BIC_OF_FIRM)))
        && KINDS_OF_CODE.stream()
            .map(Pattern::asMatchPredicate)
            .anyMatch(
                kind -> kind.test(code) && card.stream().filter(aliases::contains).anyMatch(kind));
  }
}
