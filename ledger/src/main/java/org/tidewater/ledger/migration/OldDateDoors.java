package org.tidewater.ledger.migration;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Under 0.5.0 a ticket's taker told its issuer a later date, in notes to a door of the issuer's.
 */
final class OldDateDoors {
  private record Door(long party, @Nullable Address address, SettlementDate heard) {
    static Door read(ByteReader in) {
      long party = in.readVarint();
      var _ = in.readLong();
      Address address = in.readNullable(Address::read);
      var _ = in.readVarint();
      return new Door(party, address, SettlementDate.read(in));
    }
  }

  private OldDateDoors() {}

  /** Keeps the dates that were heard. Returns the doors, which are to be shut. */
  static List<Address> migrate(StoredSections sections) {
    if (!sections.has("date-doors")) {
      return List.of();
    }
    ByteReader in = sections.read("date-doors");
    var _ = in.readLong();
    List<Door> doors = in.readList(Door::read);
    in.expectEnd();
    List.of("date-doors", "lost-doors", "date-notes").forEach(sections::remove);
    sections.put(
        "heard-dates",
        out ->
            out.writeList(
                doors.stream().filter(door -> door.heard.isStated()).toList(),
                (door, _) -> door.heard.write(out.writeVarint(door.party))));
    return doors.stream().map(Door::address).filter(Objects::nonNull).toList();
  }
}
