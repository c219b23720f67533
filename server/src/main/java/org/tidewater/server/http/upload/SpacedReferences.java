package org.tidewater.server.http.upload;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.side.SideJob;

/**
 * Version 0.1.0 stored a CSV row's reference with plain spaces for its no-break ones. Such a row,
 * sent again, must find that instruction and not open another. Instructions since the upgrade are
 * compared exactly.
 */
final class SpacedReferences {
  private static final int LOOK_UPS_AT_A_TIME = 200;

  private SpacedReferences() {}

  static List<InstructionRow> resolve(List<InstructionRow> rows, Caller caller, SideJob sideJob) {
    if (rows.stream()
        .map(SpacedReferences::reference)
        .allMatch(text -> spaced(text).equals(text))) {
      return rows;
    }
    Set<String> all = rows.stream().map(SpacedReferences::reference).collect(toSet());
    List<String> doubtful = all.stream().filter(text -> !all.contains(spaced(text))).toList();
    Set<String> stored = new HashSet<>();
    for (int from = 0; from < doubtful.size(); from += LOOK_UPS_AT_A_TIME) {
      List<String> some =
          doubtful.subList(from, Math.min(doubtful.size(), from + LOOK_UPS_AT_A_TIME));
      stored.addAll(
          sideJob.read(ledger ->
              some.stream()
                  .filter(text ->
                      isStoredSpaced(ledger, caller.client(), text, ledger.upgradedMillis()))
                  .toList()));
    }
    return rows.stream()
        .map(row -> stored.contains(reference(row)) ? row.under(spaced(reference(row))) : row)
        .toList();
  }

  static boolean isStoredSpaced(
      LedgerReader ledger, ClientId client, String reference, long upgradedMillis) {
    Instruction twin = ledger.lookUpBriefly(client, new Reference(spaced(reference)));
    return twin != null
        && twin.timeline() != null
        && twin.timeline().instructedMillis() <= upgradedMillis
        && ledger.lookUpBriefly(client, new Reference(reference)) == null;
  }

  private static String reference(InstructionRow row) {
    return row.instruction().reference();
  }

  private static String spaced(String reference) {
    return reference.replace('\u00a0', ' ');
  }
}
