package org.tidewater.rigs.meter;

import java.util.Locale;
import org.tidewater.ledger.config.Role;

/** The ledgers whose costs are added up. */
enum Tier {
  INSTITUTIONS,
  HUBS,
  CASH_ROOT,
  DEPOSITORY;

  static Tier of(Role role) {
    return switch (role) {
      case INSTITUTION -> INSTITUTIONS;
      case CUSTODIAN, BANK -> HUBS;
      case CENTRAL_BANK -> CASH_ROOT;
      case DEPOSITORY -> DEPOSITORY;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
