package org.tidewater.server.http.upload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.server.translate.InstructionViews;

/** A file's rows as claims. Only a block can have settled, so a pool's parts claim as one row. */
final class FileClaims {
  private final Function<InstructionRow, Command.Instruct> commands;
  private final List<InstructionRow> rows = new ArrayList<>();
  private final Map<Long, Command.Instruct> blocksByRow = new HashMap<>();

  /** Throws a {@link FileException} unless each pool is whole. */
  FileClaims(
      List<InstructionRow> sent,
      Function<InstructionRow, Command.Instruct> commands,
      InstrumentList listed) {
    this.commands = commands;
    Map<String, List<InstructionRow>> pools = new LinkedHashMap<>();
    for (InstructionRow row : sent) {
      if (row.pool() == null) {
        rows.add(row);
      } else {
        pools.computeIfAbsent(row.pool().id(), _ -> new ArrayList<>()).add(row);
      }
    }
    Problems problems = new Problems("file");
    pools.forEach((id, parts) -> {
      try {
        add(id, parts, listed);
      } catch (IllegalArgumentException e) {
        problems.add(
            new Problem(parts.getFirst().number(), "pool", String.valueOf(e.getMessage())));
      }
    });
    problems.throwIfAny();
    rows.sort(Comparator.comparingLong(InstructionRow::number));
  }

  private void add(String id, List<InstructionRow> sent, InstrumentList listed) {
    List<Command.Instruct> parts = sent.stream().map(commands).toList();
    Order.Settle first = Pooling.orderOf(parts.getFirst());
    if (parts.size() != requireNonNull(first.remarks().pool()).size()
        || parts.stream()
            .anyMatch(one -> Pooling.difference(first, Pooling.orderOf(one)) != null)) {
      throw new IllegalArgumentException(
          "to claim a pool, put in one file all the messages that made its block, and no others");
    }
    Command.Instruct block = Pooling.gather(parts, listed::resolve, new Hasher());
    rows.add(sent.getFirst().with(InstructionViews.request(id, Pooling.orderOf(block))));
    blocksByRow.put(sent.getFirst().number(), block);
  }

  List<InstructionRow> rows() {
    return rows;
  }

  Command.Instruct of(InstructionRow row) {
    return row.pool() == null ? commands.apply(row) : requireNonNull(blocksByRow.get(row.number()));
  }
}
