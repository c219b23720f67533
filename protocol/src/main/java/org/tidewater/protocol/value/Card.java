package org.tidewater.protocol.value;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a ledger publishes so that others can trade with it by name. No link carries one.
 *
 * @param aliases what else instructions may call it: its BICs and its LEI. One more may give its
 *     {@link #institution}
 * @param generation 1 for its first key, and one more for each rotation
 */
public record Card(PartyName name, List<PartyName> aliases, int generation, CardKey key) {
  public static final int MAX_ALIASES = 8;

  private static final String INSTITUTION = "institution:";
  private static final Pattern OF_AN_INSTITUTION =
      Pattern.compile(INSTITUTION + "([0-9a-f]{64})(?::([\\w.-]+))?");

  public Card {
    aliases = List.copyOf(aliases);
    if (aliases.size() > MAX_ALIASES + (hasInstitution(aliases) ? 1 : 0)) {
      throw new IllegalArgumentException("a card has at most " + MAX_ALIASES + " other names");
    }
    if (generation < 1) {
      throw new IllegalArgumentException("a card's generation is 1 or more");
    }
  }

  /** Whether an alias gives an institution's key, and so is no name. */
  public static boolean isInstitution(String alias) {
    return OF_AN_INSTITUTION.matcher(alias).matches();
  }

  private static boolean hasInstitution(List<PartyName> aliases) {
    return aliases.stream().anyMatch(alias -> isInstitution(alias.value()));
  }

  /** The key that all ledgers of its institution share. A card of 0.4.0 has none. */
  public Optional<CardKey> institution() {
    return marker().map(found -> CardKey.parse(found.group(1)).xor(key));
  }

  /** What its ledger calls itself, unless 0.4.0 printed it under a name that no ledger can have. */
  public Optional<PartyName> ledger() {
    String own = name.value();
    return marker()
        .map(found -> found.group(2))
        .map(PartyName::new)
        .or(() -> Optional.of(name).filter(_ -> Names.isName(own, 0, own.length(), own.length())));
  }

  /** What all the cards of one ledger have in common, under any name. A card of 0.4.0 has none. */
  public Optional<String> owner() {
    return institution().map(house -> house + ":" + ledger().orElse(name).key());
  }

  private Optional<Matcher> marker() {
    return aliases.stream()
        .map(alias -> OF_AN_INSTITUTION.matcher(alias.value()))
        .filter(Matcher::matches)
        .findFirst();
  }

  /**
   * The key goes in an alias, since 0.4.0 refuses a card with any new field. It is masked with the
   * card's own, since 0.4.0 also refuses two cards that share an alias.
   */
  public Card within(CardKey institution) {
    return within(institution, name.value());
  }

  /** A ledger does not know the names on its card, so tickets must call it by its own. */
  public Card within(CardKey institution, String ledger) {
    PartyName alias =
        new PartyName(
            INSTITUTION + institution.xor(key) + (ledger.equals(name.value()) ? "" : ":" + ledger));
    return new Card(name, Stream.concat(otherNames(), Stream.of(alias)).toList(), generation, key);
  }

  public Stream<PartyName> otherNames() {
    return aliases.stream().filter(alias -> !isInstitution(alias.value()));
  }

  public List<PartyName> names() {
    return Stream.concat(Stream.of(name), otherNames()).toList();
  }

  public void write(ByteWriter out) {
    name.write(out);
    key.write(out.writeList(aliases, PartyName::write).writeInt(generation));
  }

  public static Card read(ByteReader in) {
    return new Card(
        PartyName.read(in), in.readList(PartyName::read), in.readInt(), CardKey.read(in));
  }
}
