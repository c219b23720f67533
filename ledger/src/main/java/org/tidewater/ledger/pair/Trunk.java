package org.tidewater.ledger.pair;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;

/** What an institution has for one other: a key, a door, and a channel once either has spoken. */
final class Trunk {
  /** From 1. */
  final int number;

  final CardKey institution;
  final PairKey key;

  /** The one box that the other can write to without having been given it. */
  final Address door;

  boolean isDoorOpen;
  @Nullable Channel channel;

  /** That of its last parcel, which saves a search. It is no part of the state. */
  Switchboard.@Nullable Route lastRoute;

  /** Parcels that wait for a box, if any do. */
  private @Nullable ParcelQueue waiting;

  Trunk(int number, CardKey institution, PairKey key, Ciphers ciphers) {
    this.number = number;
    this.institution = institution;
    this.key = key;
    this.door = ciphers.door(key.inward());
  }

  int label() {
    return Trunks.LABELS + number;
  }

  int waiting() {
    return waiting == null ? 0 : waiting.size();
  }

  void add(Parcel parcel) {
    waiting = waiting == null ? new ParcelQueue() : waiting;
    waiting.add(parcel);
  }

  @Nullable Parcel poll() {
    Parcel next = waiting == null ? null : waiting.remove();
    waiting = waiting() == 0 ? null : waiting;
    return next;
  }

  void dropWaiting() {
    waiting = null;
  }

  Frozen freeze() {
    List<Parcel> parcels = waiting == null ? List.of() : waiting.toList();
    Frozen open = channel == null ? _ -> {} : channel.freeze();
    boolean hasDoor = isDoorOpen;
    boolean hasChannel = channel != null;
    return out -> {
      institution.write(out);
      key.write(out);
      out.writeList(parcels, Parcel::store);
      open.writeTo(out.writeBoolean(hasDoor).writeBoolean(hasChannel));
    };
  }

  /** All that follows its institution and its key. */
  void restore(ByteReader in, Trunks trunks) {
    in.readList(Parcel::restore).forEach(this::add);
    isDoorOpen = in.readBoolean();
    if (in.readBoolean()) {
      trunks.channelOf(this).restore(in);
    }
  }
}
