package org.tidewater.rigs.meter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;

/**
 * What some ledgers have come to, by which two builds are compared.
 *
 * @param settled instructions, of which a trade has two
 */
record Books(long settled, long outcomes, long balances, long sent) {
  private static final int PAGE = 5_000;
  private static final int ALL_LEVELS = 5;

  static Books of(Collection<MeteredLedger> ledgers) {
    long settled = 0;
    long outcomes = 0;
    long balances = 0;
    long sent = 0;
    for (MeteredLedger one : ledgers) {
      for (Instruction outcome : outcomes(one.ledger())) {
        settled += outcome.status() == Status.SETTLED ? 1 : 0;
        outcomes += checksum(one.name(), outcome.reference(), outcome.status());
      }
      BalanceQuery all = new BalanceQuery(null, null, null, ALL_LEVELS, null, Integer.MAX_VALUE);
      for (Balances.Row row : ((Balances.Page) one.ledger().allBalances(all).get()).accounts()) {
        for (Balances.Holding held : row.holdings()) {
          balances +=
              checksum(one.name(), row.account(), held.asset(), held.balance(), held.locked());
        }
      }
      sent += one.sentChecksum();
    }
    return new Books(settled, outcomes, balances, sent);
  }

  Map<String, String> describe() {
    Map<String, String> lines = new LinkedHashMap<>();
    lines.put("settled", Long.toString(settled));
    lines.put("outcomes", Long.toHexString(outcomes));
    lines.put("balances", Long.toHexString(balances));
    lines.put("sent", Long.toHexString(sent));
    return lines;
  }

  private static List<Instruction> outcomes(Ledger ledger) {
    List<Instruction> all = new ArrayList<>();
    for (boolean more = true; more; ) {
      more = all.addAll(ledger.events(MeteredLedger.CLIENT, all.size(), PAGE).outcomes());
    }
    return all;
  }

  private static long checksum(Object... fields) {
    CRC32C checksum = new CRC32C();
    checksum.update(Arrays.toString(fields).getBytes(UTF_8));
    return checksum.getValue();
  }
}
