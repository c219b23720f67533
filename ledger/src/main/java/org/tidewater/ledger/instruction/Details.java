package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.table.Damage;

/**
 * The part of a party that is not numbers. A usual trade never replaces it.
 *
 * @param sharedDepth as in {@link Cause.Origin}
 * @param stored its reference and order, from {@link StoredOrder}
 * @param checksum of {@code stored}
 * @param gives the accounts that pay, if there are several; likewise {@code gets}
 * @param brief only for a block
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
public record Details(
    ClientId client,
    int sharedDepth,
    byte[] stored,
    int checksum,
    @Nullable ResolvedLeg gives,
    @Nullable ResolvedLeg gets,
    @Nullable BriefOrder brief,
    Extras extras) {
  /** What a usual instruction has none of. */
  record Extras(HoldState hold, @Nullable EarlierVersions earlier, Division division) {
    static final Extras NONE = new Extras(HoldState.NEVER_HELD, null, Division.NONE);
  }

  static Details of(
      Cause.Origin origin, byte[] stored, @Nullable ResolvedLeg gives, @Nullable ResolvedLeg gets) {
    int checksum = Damage.checksum(stored, 0, stored.length);
    BriefOrder brief = gives == null && gets == null ? null : new BriefOrder();
    return new Details(
        origin.client(), origin.sharedDepth(), stored, checksum, gives, gets, brief, Extras.NONE);
  }

  @Override
  public byte[] stored() {
    Damage.check(Damage.checksum(stored, 0, stored.length) == checksum, "an open order");
    return stored;
  }

  /** Made anew each time, which costs less than three more objects that have gone cold. */
  Reference reference() {
    return StoredOrder.reference(stored());
  }

  int storedBytes() {
    return stored.length;
  }

  /** Only starts the loads of its bytes. */
  public long touch() {
    return stored[stored.length - 1];
  }

  Details giving(@Nullable ResolvedLeg other) {
    return new Details(client, sharedDepth, stored, checksum, other, gets, brief, extras);
  }

  Details with(HoldState next) {
    return with(new Extras(next, extras.earlier, extras.division));
  }

  Details after(@Nullable EarlierVersions versions) {
    return with(new Extras(extras.hold, versions, extras.division));
  }

  Details with(Division next) {
    return with(new Extras(extras.hold, extras.earlier, next));
  }

  Details with(Extras next) {
    return new Details(client, sharedDepth, stored, checksum, gives, gets, brief, next);
  }
}
