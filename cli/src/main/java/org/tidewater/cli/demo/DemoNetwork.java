package org.tidewater.cli.demo;

import static org.tidewater.network.topology.LedgerKind.BANK;
import static org.tidewater.network.topology.LedgerKind.CENTRAL_BANK;
import static org.tidewater.network.topology.LedgerKind.CUSTODIAN;
import static org.tidewater.network.topology.LedgerKind.DEPOSITORY;
import static org.tidewater.network.topology.LedgerKind.INSTITUTION;

import java.util.List;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** The demo's ledgers and accounts, and what they hold at the start. */
final class DemoNetwork {
  static final LedgerName MERIDIAN = new LedgerName("meridian-csd");
  static final LedgerName CALDERA = new LedgerName("caldera-reserve");
  static final LedgerName HARBOR = new LedgerName("harbor-custody");
  static final LedgerName GRANITE = new LedgerName("granite-bank");
  static final LedgerName SLATE = new LedgerName("slate-bank");
  static final LedgerName ALDER = new LedgerName("alder");
  static final LedgerName BIRCH = new LedgerName("birch");

  static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Member(MERIDIAN, DEPOSITORY, null, null),
              new Member(CALDERA, CENTRAL_BANK, null, null),
              new Member(HARBOR, CUSTODIAN, MERIDIAN, null),
              new Member(GRANITE, BANK, null, CALDERA),
              new Member(SLATE, BANK, null, CALDERA),
              new Member(ALDER, INSTITUTION, HARBOR, GRANITE),
              new Member(BIRCH, INSTITUTION, HARBOR, SLATE)));

  static final String DIAGRAM =
      """
      shares:  meridian-csd ------ harbor-custody ---- alder, birch
                    |
      cash:    caldera-reserve -+- granite-bank ------ alder
                                +- slate-bank -------- birch
      """;

  static final Asset SHARES = Instruments.isin(1);
  static final Asset CASH = Instruments.CURRENCY;

  static final LedgerAccount MOMENTUM = new LedgerAccount(ALDER, "growth-fund/emea-desk/momentum");
  static final LedgerAccount DIVIDENDS = new LedgerAccount(ALDER, "income-fund/dividends");
  static final LedgerAccount PENSIONS = new LedgerAccount(BIRCH, "pension-fund/equities");

  static final List<Holding> HOLDINGS =
      List.of(
          new Holding(MOMENTUM, SHARES, 700),
          new Holding(DIVIDENDS, SHARES, 300),
          new Holding(PENSIONS, CASH, 100_000_00));

  private DemoNetwork() {}
}
