package org.tidewater.protocol.value;

import java.util.List;
import java.util.stream.Stream;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a ledger publishes so that others can trade with it by name. No link carries one.
 *
 * @param aliases what else instructions may call it: its BICs and its LEI
 * @param generation 1 for its first key, and one more for each rotation
 */
public record Card(PartyName name, List<PartyName> aliases, int generation, CardKey key) {
  public static final int MAX_ALIASES = 8;

  public Card {
    aliases = List.copyOf(aliases);
    if (aliases.size() > MAX_ALIASES) {
      throw new IllegalArgumentException("a card has at most " + MAX_ALIASES + " other names");
    }
    if (generation < 1) {
      throw new IllegalArgumentException("a card's generation is 1 or more");
    }
  }

  public List<PartyName> names() {
    return Stream.concat(Stream.of(name), aliases.stream()).toList();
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
