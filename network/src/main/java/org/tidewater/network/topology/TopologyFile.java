package org.tidewater.network.topology;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** Reads and writes ledgers.csv. */
public final class TopologyFile {
  public static final String NAME = "ledgers.csv";

  private static final CsvTable TABLE =
      CsvTable.of("name", "kind", "securities_parent", "cash_parent");

  private TopologyFile() {}

  /** Throws a {@link FileException} that names the row and field of whatever is wrong. */
  public static Topology read(Path file) throws IOException {
    List<Member> members = new ArrayList<>();
    Map<LedgerName, Long> rows = new HashMap<>();
    TABLE.read(
        file,
        row -> {
          LedgerName name = row.parse("name", LedgerName::new);
          LedgerKind kind = row.parse("kind", LedgerKind::parse);
          members.add(new Member(name, kind, parent(row, Tree.SECURITIES), parent(row, Tree.CASH)));
          rows.put(name, row.number());
        });
    try {
      return new Topology(members);
    } catch (TopologyException e) {
      long row = rows.getOrDefault(e.ledger(), 0L);
      String message = String.valueOf(e.getMessage());
      throw new FileException(file.toString(), List.of(new Problem(row, e.field(), message)));
    }
  }

  public static void write(Topology topology, Path file) throws IOException {
    CsvOutput.write(
        file,
        TABLE,
        topology.members(),
        member ->
            List.of(
                member.name(),
                member.kind().label(),
                Objects.toString(member.securitiesParent(), ""),
                Objects.toString(member.cashParent(), "")));
  }

  private static @Nullable LedgerName parent(CsvRow row, Tree tree) {
    String field = TopologyRules.parentField(tree);
    return row.text(field).isEmpty() ? null : row.parse(field, LedgerName::new);
  }
}
