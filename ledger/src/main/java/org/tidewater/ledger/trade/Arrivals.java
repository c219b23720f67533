package org.tidewater.ledger.trade;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Opens a party for each new instruction, and for each that a snapshot holds. */
final class Arrivals {
  private final Context context;
  private final Parties parties;
  private final PartyTable table;
  private final PartyTimers timers;
  private final Wakeups wakeups;
  private final Footprint footprint;
  private final Archive archive;

  /** Those that have had a party here since this replica started, so that all share one name. */
  private final Map<ClientId, ClientId> clients = new LinkedHashMap<>();

  private final ByteWriter scratch = new ByteWriter();
  private @Nullable ClientId lastClient;
  private final CheckedNumber lastNumber = new CheckedNumber();

  Arrivals(Context context, Parties parties, PartyTimers timers, Wakeups wakeups, Archive archive) {
    this.context = context;
    this.parties = parties;
    this.table = parties.table();
    this.timers = timers;
    this.wakeups = wakeups;
    this.footprint = parties.footprint();
    this.archive = archive;
  }

  PartyRow start(Command.Instruct request, HashLock hash, boolean shadowed, HoldState hold) {
    PartyRow row = make(lastNumber.add(1), request, hash);
    row.noteInstructed(context.nowMillis());
    row.setShadowed(shadowed);
    return start(row, request.reference(), hold);
  }

  /** {@code original} is as in {@link Match}. */
  PartyRow startByName(Command.Instruct request, HoldState hold, int original) {
    return startByName(request, hold, original, Matching.NEW, _ -> {});
  }

  PartyRow startByName(
      Command.Instruct request,
      HoldState hold,
      int original,
      long age,
      Consumer<PartyRow> inherit) {
    PartyRow row = make(lastNumber.add(1), request);
    row.noteInstructed(context.nowMillis());
    inherit.accept(row);
    row.setHash(parties.naming().begin(row, request, original, age));
    return start(row, request.reference(), hold);
  }

  /** For one that has settled under this hash in books that were lost. It will only end. */
  PartyRow startClaimed(Command.Instruct request, HashLock hash) {
    PartyRow row = make(lastNumber.add(1), request, hash);
    row.noteInstructed(context.nowMillis());
    row.markPredatesLoss();
    if (((Order.Settle) request.order()).byName() != null) {
      var _ = parties.naming().name(row, request, 0);
    }
    add(row, request.reference());
    row.setArchiveKey(archive.keyOf(row.client(), request.reference()));
    return row;
  }

  private PartyRow start(PartyRow row, Reference reference, HoldState hold) {
    add(row, reference);
    row.setArchiveKey(archive.keyOf(row.client(), reference));
    timers.paceStart(row);
    parties.party(row).setHold(hold);
    return row;
  }

  private PartyRow make(long number, Command.Instruct request, HashLock hash) {
    PartyRow row = make(number, request);
    row.setHash(hash);
    return row;
  }

  private PartyRow make(long number, Command.Instruct request) {
    PartyRow row = table.blank();
    if (lastClient == null || !lastClient.equals(request.client())) {
      lastClient = clients.computeIfAbsent(request.client(), Function.identity());
    }
    row.fill(number, lastClient, request, parties.book(), scratch);
    row.begin((Order.Settle) request.order());
    parties.days().begin(row, (Order.Settle) request.order());
    return row;
  }

  private void add(PartyRow row, Reference reference) {
    table.index(row, reference);
    wakeups.add(row);
    footprint.add(row);
    if (!row.isFinished()) {
      parties.dues().opened(row);
      if (row.predatesLoss()) {
        parties.lostWork().add(row);
      }
    }
  }

  /** True if the client has an open party, and false if it never had one. */
  boolean hasSeen(ClientId client) {
    return clients.containsKey(client);
  }

  long lastNumber() {
    return lastNumber.get();
  }

  Section section() {
    return new Section("instructions", this::freeze, this::restore);
  }

  private Frozen freeze() {
    Rows<PartyDetails> rows = table.rows().freeze();
    Ladder ladder = context.ladder();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(lastNumber.get()).writeInt(rows.size())),
        out -> {
          for (int slot : rows.sortedBy(PartyTable.numbersIn(rows))) {
            PartyCodec.write(new PartyRow(rows, slot), ladder, out);
          }
        });
  }

  private void restore(ByteReader in) {
    lastNumber.set(in.readLong());
    for (int left = in.readCount(); left > 0; left--) {
      PartyRow row = PartyCodec.read(in, this::make, parties.book());
      add(row, row.reference());
      table.enrol(row);
      timers.file(row);
      parties.allocator().restored(row);
    }
  }
}
