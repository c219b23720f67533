package org.tidewater.ledger.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Up to version 5 a counterparty was a name, and could have a channel and doors of its own. Each
 * now gets the owner that its newest card shows. One whose card shows none loses its keys.
 */
final class OldCounterparties {
  private static final String TAG = "counterparties";
  private static final int NOISE_AND_DRAWS_BYTES = 3 * Long.BYTES + 32;

  /** By a counterparty's number, a space and an owner, which is empty for a card of 0.4.0. */
  private record RevokedGenerations(Map<String, Integer> revoked) {}

  /** Counterparties' numbers, by {@link PartyName#key}. */
  private record RevokedAliases(Map<String, Integer> numbers) {}

  private final StoredSections sections;
  private final Map<String, Integer> revokedUpTo = new TreeMap<>();

  // By a counterparty's number.
  private final Map<Integer, List<String>> revokedOwners = new TreeMap<>();
  private final Map<Integer, List<PartyName>> revokedAliases = new TreeMap<>();

  private final List<Address> unusedBoxes;
  private List<OldContact> contacts = List.of();

  private OldCounterparties(StoredSections sections, List<Address> unusedBoxes) {
    this.sections = sections;
    this.unusedBoxes = new ArrayList<>(unusedBoxes);
  }

  /** {@code unusedBoxes} are others that the ledger is to shut. */
  static void migrate(StoredSections sections, LedgerConfig config, List<Address> unusedBoxes) {
    if (sections.has(TAG)) {
      new OldCounterparties(sections, unusedBoxes).migrate(config.isFund());
    }
  }

  private void migrate(boolean isFund) {
    take(
        "revoked-generations",
        RevokedGenerations.class,
        all -> all.revoked.forEach(this::noteRevoked));
    take("revoked-aliases", RevokedAliases.class, all -> all.numbers.forEach(this::noteAlias));
    List.of("loans", "siblings").forEach(sections::remove);
    ByteReader in = sections.read(TAG);
    sections.put(TAG, out -> convert(new Transcript(0, in, out), isFund));
    OldCircuits.migrate(sections, this::staysLive);
    sections.put(
        "revoked-owners",
        out ->
            out.writeList(
                revokedUpTo.entrySet(),
                (owner, _) -> out.writeString(owner.getKey()).writeInt(owner.getValue())));
    sections.put(
        "card-leftovers",
        out ->
            out.writeList(outdated(), (number, _) -> out.writeInt(number))
                .writeList(unusedBoxes, Address::write));
  }

  private <T extends Record> void take(String tag, Class<T> type, Consumer<T> reader) {
    if (sections.has(tag)) {
      reader.accept(Section.readRecord(sections.read(tag), type));
      sections.remove(tag);
    }
  }

  private void noteRevoked(String numberAndOwner, int generation) {
    String[] parts = numberAndOwner.split(" ", 2);
    revokedOwners.computeIfAbsent(Integer.valueOf(parts[0]), _ -> new ArrayList<>()).add(parts[1]);
    if (!parts[1].isEmpty()) {
      revokedUpTo.merge(parts[1], generation, Math::max);
    }
  }

  private void noteAlias(String key, int number) {
    revokedAliases.computeIfAbsent(number, _ -> new ArrayList<>()).add(new PartyName(key));
  }

  private void convert(Transcript copy, boolean isFund) {
    copy.bytes(2 * Integer.BYTES).skip(Long.BYTES).bytes(NOISE_AND_DRAWS_BYTES);
    if (isFund) {
      // It keeps no spare box, and plans no refill.
      unusedBoxes.addAll(copy.in().readList(Address::read));
      copy.zeros(Integer.BYTES)
          .bytes(2 * Integer.BYTES)
          .skip(Long.BYTES)
          .out()
          .writeLong(Timers.NEVER);
    } else {
      copy.list(Long.BYTES).bytes(2 * Integer.BYTES + Long.BYTES);
    }
    contacts = OldContact.readAll(copy.bytes(Long.BYTES).in());
    copy.in().expectEnd();
    copy.out().writeInt(contacts.size());
    for (int number = 1; number <= contacts.size(); number++) {
      OldContact contact = contacts.get(number - 1);
      write(number, contact, copy.out());
      contact.keys().stream()
          .filter(OldContact.Key::isDoorOpen)
          .forEach(key -> unusedBoxes.add(key.door()));
      if (contact.channel() != null) {
        unusedBoxes.addAll(contact.channel().granted());
      }
    }
  }

  private void write(int number, OldContact contact, ByteWriter out) {
    boolean isRevoked = contact.cards().isEmpty();
    boolean isMixed = wasHandedOver(number);
    contact.name().write(out);
    out.writeNullable(
        isMixed ? null : (isRevoked ? formerOwner(number) : contact.owner()).orElse(null),
        (owner, _) -> out.writeString(owner));
    out.writeList(
        isRevoked ? formerNames(number, contact) : contact.cards().getLast().names(),
        PartyName::write);
    out.writeInt(contact.knownGeneration())
        .writeList(isMixed ? List.of() : cardsOf(contact), Card::write)
        .writeList(contact.revoked(), CardKey::write)
        .writeList(
            staysLive(number) ? contact.keys() : List.<OldContact.Key>of(),
            (key, _) -> key.pair().write(out.writeInt(key.theirGeneration())));
  }

  private boolean staysLive(int number) {
    return contacts.get(number - 1).owner().isPresent() && !wasHandedOver(number);
  }

  /**
   * Its open trades may have been meant for the earlier owner, so it ends like a revoked one. Its
   * card, added again, makes a new counterparty.
   */
  private boolean wasHandedOver(int number) {
    Optional<String> now = contacts.get(number - 1).owner();
    return now.isPresent()
        && revokedOwners.getOrDefault(number, List.of()).stream()
            .anyMatch(earlier -> !earlier.isEmpty() && !earlier.equals(now.get()));
  }

  /** If a name has had several, its open trades may be with any, so no card may continue it. */
  private Optional<String> formerOwner(int number) {
    List<String> owners = revokedOwners.getOrDefault(number, List.of());
    return owners.stream().filter(owner -> owners.size() == 1 && !owner.isEmpty()).findFirst();
  }

  private List<PartyName> formerNames(int number, OldContact contact) {
    return Stream.concat(
            Stream.of(contact.name()), revokedAliases.getOrDefault(number, List.of()).stream())
        .toList();
  }

  /** An older card that was in use beside the newest has that one's owner. */
  private static List<Card> cardsOf(OldContact contact) {
    if (contact.owner().isEmpty()) {
      return contact.cards();
    }
    Card newest = contact.cards().getLast();
    String ledger = newest.ledger().orElse(newest.name()).value();
    return contact.cards().stream()
        .map(card ->
            card.owner().isPresent()
                ? card
                : card.within(newest.institution().orElseThrow(), ledger))
        .toList();
  }

  private List<Integer> outdated() {
    return IntStream.rangeClosed(1, contacts.size())
        .filter(number -> !contacts.get(number - 1).cards().isEmpty())
        .filter(number -> !staysLive(number))
        .boxed()
        .toList();
  }
}
