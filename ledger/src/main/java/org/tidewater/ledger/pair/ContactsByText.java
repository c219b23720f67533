package org.tidewater.ledger.pair;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.TreeMap;

/** Contacts by something that several may share. Those that share it are in the order of age. */
final class ContactsByText {
  private final Map<String, NavigableMap<Integer, Contact>> contacts = new TreeMap<>();

  void add(String text, Contact contact) {
    contacts.computeIfAbsent(text, _ -> new TreeMap<>()).put(contact.number, contact);
  }

  void remove(String text, Contact contact) {
    contacts.computeIfPresent(
        text, (_, all) -> all.remove(contact.number) != null && all.isEmpty() ? null : all);
  }

  SequencedCollection<Contact> with(String text) {
    return contacts.getOrDefault(text, Collections.emptyNavigableMap()).sequencedValues();
  }
}
