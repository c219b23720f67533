package org.tidewater.ledger.pool;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Struck;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteWriter;

/** The parts of one pool that have come. */
final class WaitingPool {
  /** No control of its block can name this, so none that was refused here acts later. */
  private static final Revision NO_REVISION = new Revision(Integer.MAX_VALUE);

  /** A part's objects and its places here, without its description. */
  private static final int PART_BYTES = 1_200;

  final ClientId client;
  final Reference id;
  final long begunMillis;
  final long endMillis;
  private final NavigableMap<Reference, Command.Instruct> parts = new TreeMap<>();
  private final Set<String> accounts = new TreeSet<>();

  WaitingPool(ClientId client, Reference id, long begunMillis, long endMillis) {
    this.client = client;
    this.id = id;
    this.begunMillis = begunMillis;
    this.endMillis = endMillis;
  }

  static String keyOf(ClientId client, Reference id) {
    return client.value() + "\n" + id.composed();
  }

  String key() {
    return keyOf(client, id);
  }

  static long heapBytesOf(Command.Instruct part) {
    return PART_BYTES + 2L * Pooling.orderOf(part).remarks().description().length();
  }

  void add(Command.Instruct part) {
    parts.put(part.reference(), part);
    accounts.add(Pooling.accountOf(Pooling.orderOf(part)).value());
  }

  void remove(Command.Instruct part) {
    parts.remove(part.reference());
    accounts.remove(Pooling.accountOf(Pooling.orderOf(part)).value());
  }

  int size() {
    return parts.size();
  }

  List<Command.Instruct> parts() {
    return List.copyOf(parts.values());
  }

  Command.@Nullable Instruct part(Reference reference) {
    return parts.get(reference);
  }

  Result.@Nullable Refused whyNot(Order.Settle next) {
    Field differs = Pooling.difference(Pooling.orderOf(parts.firstEntry().getValue()), next);
    if (differs != null) {
      return new Result.Refused(Refusal.POOL_DIFFERS, differs);
    }
    return accounts.contains(Pooling.accountOf(next).value())
        ? new Result.Refused(Refusal.POOL_HAS_ACCOUNT, Field.SECURITIES_ACCOUNT)
        : null;
  }

  /** Of a part, or of all that have come. */
  Instruction view(Command.Instruct some) {
    Order.Settle order = Pooling.orderOf(some);
    Standing standing =
        new Standing(
            Standing.Cause.POOL, order.held(), NO_REVISION, order.priority(), NO_REVISION, null, 0);
    return new Instruction(
        some.reference(), order, null, Status.PENDING, false, 0, 0, 0, timeline(), standing);
  }

  /** {@code unused} stands for the hash that it never had. */
  Ending ending(Command.Instruct some, Status status, HashLock unused) {
    Order.Settle order = Pooling.orderOf(some);
    return new Ending(
        some.reference(),
        StoredOrder.encode(some.reference(), order, new ByteWriter()),
        order.weight(),
        order.ticket() == null ? unused : order.ticket().hash(),
        order.holdsSecret(),
        order.deadline().epochMillis(),
        status,
        status == Status.CANCELLED,
        status == Status.LOST ? new AsLost(order.held(), order.priority(), false) : null,
        timeline(),
        order.byName() == null ? null : new Match(null, false, false, 0, 0, null, Struck.UNKNOWN),
        SettlementDate.NONE);
  }

  private Milestones timeline() {
    return new Milestones(begunMillis, endMillis, 0, 0, 0, 0, 0);
  }
}
