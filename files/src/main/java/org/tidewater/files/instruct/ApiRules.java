package org.tidewater.files.instruct;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/**
 * What a ledger's API demands of any instruction, however it arrives. Several threads may ask at
 * once.
 */
public interface ApiRules {
  /** Refuses with an IllegalArgumentException that states the rule. */
  void checkReference(String text);

  /** Refuses with an IllegalArgumentException that states the rule. */
  void checkAccount(String text);

  /**
   * With the decimals that it is listed with. Refuses a bad code with an IllegalArgumentException.
   */
  Asset security(String isin);

  /** 0 for a bad code, which gets an error of its own. */
  default int decimalsOf(String isin) {
    try {
      return security(Words.code(isin)).decimals();
    } catch (IllegalArgumentException _) {
      return 0;
    }
  }

  boolean isFaceAmount(String isin);

  /** Whether the ledger's cards show that these do not name one counterparty. */
  boolean areTwoParties(String name, String other, List<String> noCodes);

  /** Whether the card of that name lists BICs or an LEI, as this code is, but none of its firm. */
  boolean isAnotherFirms(String code, String name);

  boolean isOnACard(String name);

  /** Whether a longer account starts with this one, and its sender could use both. */
  boolean startsAnotherAccount(String account);

  /** The day that it is in the calendar's zone. */
  LocalDate dayAt(Instant moment);

  /** Null if the ticket ends on that business day, and otherwise the deadline that the day has. */
  @Nullable Deadline endOfDayUnless(Ticket ticket, SettlementDate date);

  /** The instruction in its plainest spelling. Refuses with an ApiException. */
  InstructionRequest plainest(InstructionRequest instruction);
}
