package org.tidewater.cli.leave;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Receipt;

/**
 * The old ledger or the new one, as one client of its operator's sees it. A read is fresh unless it
 * says otherwise.
 */
interface LedgerAccess {
  /** A balance that is not zero. */
  record Position(String account, String asset, BigDecimal amount) {
    @Override
    public String toString() {
      return account + " holds " + amount.toPlainString() + " " + asset;
    }
  }

  /** One snapshot of some leaf accounts, the empty ones too. */
  record Holdings(List<String> accounts, List<Position> positions) {
    static final Holdings NONE = new Holdings(List.of(), List.of());
  }

  /**
   * A credit, or with a negative amount a debit.
   *
   * @param reference empty unless it is this client's
   */
  record Posting(String reference, String asset, BigDecimal amount) {}

  /** An instruction that has no outcome yet, and the ticket that it gave or took. */
  record Open(String client, String reference, InstructionStatus status, @Nullable String ticket) {}

  String ledger();

  String client();

  /** At or under this account, which need not exist. Null is the whole ledger. */
  Holdings holdings(@Nullable String top, Consistency consistency) throws IOException;

  default Holdings holdings(@Nullable String top) throws IOException {
    return holdings(top, Consistency.FRESH);
  }

  /** Oldest first, from one snapshot. They add up to the account's balances. */
  List<Posting> postings(String account, Consistency consistency) throws IOException;

  default List<Posting> postings(String account) throws IOException {
    return postings(account, Consistency.FRESH);
  }

  /** Those that name this account, or with null all. */
  List<Open> instructions(@Nullable String account, Consistency consistency) throws IOException;

  default List<Open> instructions(@Nullable String account) throws IOException {
    return instructions(account, Consistency.FRESH);
  }

  /**
   * The reference of something that is open for securities. It may wait for the rest of its pool.
   */
  Optional<String> anyPending(Consistency consistency) throws IOException;

  /** The references of this client's that wait for a second person. */
  List<String> unapproved();

  List<CorporateAction> corporateActions();

  /** False if {@link #corporateActions} may lack one that concerns this ledger. */
  boolean hearsActions();

  /** Waits for every notice that the depository has for it. False if that does not answer. */
  boolean reachesDepository();

  Room room();

  List<ItemResult<OpenAccount>> open(List<String> accounts);

  List<ItemResult<Receipt>> move(List<MoveRequest> moves);

  List<ItemResult<Receipt>> instruct(List<InstructionRequest> instructions);

  void cancel(String reference);
}
