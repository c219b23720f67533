package org.tidewater.ledger.lifecycle;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.admission.Ranks;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.instruction.Details;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.instrument.Rescaling;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Opens a party for each new instruction, and for each that a snapshot holds. */
public final class Arrivals {

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Sweeps sweeps;
  private final Footprint footprint;
  private final Dues dues;
  private final Allocator allocator;
  private final Days days;
  private final Rescaling rescaling;
  private final Naming naming;
  private final OldWork oldWork;
  private final Driver driver;

  /** Those that have had a party here since this replica started, so that all share one name. */
  private final Map<ClientId, ClientId> clients = new LinkedHashMap<>();

  private final ByteWriter scratch = new ByteWriter();
  private @Nullable ClientId lastClient;

  public Arrivals(
      Context context,
      Book book,
      Archive archive,
      InstructionTable table,
      InstructionTimers timers,
      Sweeps sweeps,
      Footprint footprint,
      Dues dues,
      Allocator allocator,
      Days days,
      Rescaling rescaling,
      Naming naming,
      OldWork oldWork,
      Driver driver) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.table = table;
    this.timers = timers;
    this.sweeps = sweeps;
    this.footprint = footprint;
    this.dues = dues;
    this.allocator = allocator;
    this.days = days;
    this.rescaling = rescaling;
    this.naming = naming;
    this.oldWork = oldWork;
    this.driver = driver;
  }

  public InstructionRow start(
      Command.Instruct request, HashLock hash, boolean shadowed, HoldState hold) {
    InstructionRow row = make(table.nextNumber(), request, hash);
    row.noteInstructed(context.nowMillis());
    row.setShadowed(shadowed);
    return start(row, request.reference(), hold);
  }

  /** {@code original} is as in {@link Match}. */
  public InstructionRow startByName(Command.Instruct request, HoldState hold, int original) {
    return startByName(request, hold, original, Matching.NEW, _ -> {});
  }

  public InstructionRow startByName(
      Command.Instruct request,
      HoldState hold,
      int original,
      long age,
      Consumer<InstructionRow> inherit) {
    InstructionRow row = make(table.nextNumber(), request);
    row.noteInstructed(context.nowMillis());
    inherit.accept(row);
    row.setHash(naming.begin(row, request, original, age));
    return start(row, request.reference(), hold);
  }

  /** For one that has settled under this hash in books that were lost. It will only end. */
  public InstructionRow startClaimed(Command.Instruct request, HashLock hash) {
    InstructionRow row = make(table.nextNumber(), request, hash);
    row.noteInstructed(context.nowMillis());
    row.markPredatesLoss();
    if (((Order.Settle) request.order()).byName() != null) {
      var _ = naming.name(row, request, 0);
    }
    add(row, request.reference());
    row.setArchiveKey(archive.keyOf(row.client(), request.reference()));
    return row;
  }

  private InstructionRow start(InstructionRow row, Reference reference, HoldState hold) {
    add(row, reference);
    row.setArchiveKey(archive.keyOf(row.client(), reference));
    timers.paceStart(row);
    row.setHold(hold);
    driver.advance(row);
    return row;
  }

  private InstructionRow make(long number, Command.Instruct request, HashLock hash) {
    InstructionRow row = make(number, request);
    row.setHash(hash);
    return row;
  }

  private InstructionRow make(long number, Command.Instruct request) {
    InstructionRow row = table.blank();
    if (lastClient == null || !lastClient.equals(request.client())) {
      lastClient = clients.computeIfAbsent(request.client(), Function.identity());
    }
    row.fill(number, lastClient, request, book, scratch);
    Order.Settle order = (Order.Settle) request.order();
    row.setRank(Ranks.of(order));
    days.begin(row, order);
    return row;
  }

  private void add(InstructionRow row, Reference reference) {
    table.index(row, reference);
    sweeps.add(row.slot());
    footprint.add(row);
    if (!row.isFinished()) {
      dues.opened(row);
      if (row.predatesLoss()) {
        oldWork.add(row);
      }
    }
  }

  /** True if the client has an open party, and false if it never had one. */
  public boolean hasSeen(ClientId client) {
    return clients.containsKey(client);
  }

  public Section section() {
    return new Section("instructions", this::freeze, this::restore);
  }

  private Frozen freeze() {
    Rows<Details> rows = table.rows().freeze();
    Ladder ladder = context.ladder();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(table.lastNumber()).writeInt(rows.size())),
        out -> {
          for (int slot : rows.sortedBy(InstructionTable.numbersIn(rows))) {
            InstructionCodec.write(new InstructionRow(rows, slot), ladder, out);
          }
        });
  }

  private void restore(ByteReader in) {
    table.restoreLastNumber(in.readLong());
    for (int left = in.readCount(); left > 0; left--) {
      InstructionRow row = InstructionCodec.read(in, this::make, book);
      add(row, row.reference());
      table.enrol(row);
      timers.file(row);
      allocator.restored(row);
      days.restoreBlockers(row);
      rescaling.reviewBlocker(row);
    }
  }
}
