package org.tidewater.cli.leave;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.text.Times;
import org.tidewater.cli.leave.LedgerAccess.Open;
import org.tidewater.cli.local.Polling;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/**
 * The only step that other ledgers see: one transfer for each asset, between the transit accounts.
 * None of its work may depend on the number of accounts, or its timing would show that.
 *
 * <p>A transit account cannot pay more than it has, so a second transfer of the same asset is only
 * short. That is why each run can use new references.
 */
record Transfers(Transit out, Transit in, Polling patience) {
  /** Receipts that wait for their payers use up a ledger's room for unmatched instructions. */
  private static final int ASSETS_AT_ONCE = 500;

  /** Sends all that is in transit. Returns the number of transfers. */
  int send(String run, Instant deadline) throws IOException {
    List<Map.Entry<String, BigDecimal>> all =
        List.copyOf(out.balances(Consistency.FRESH).entrySet());
    for (var some : all.stream().gather(Gatherers.windowFixed(ASSETS_AT_ONCE)).toList()) {
      List<String> tickets = new ArrayList<>();
      for (Receipt receipt :
          instruct(in, some.stream().map(one -> side(in, one, run, deadline, null)).toList())) {
        tickets.add(receipt.ticket());
      }
      List<InstructionRequest> payments = new ArrayList<>();
      for (int at = 0; at < some.size(); at++) {
        payments.add(side(out, some.get(at), run, deadline, tickets.get(at)));
      }
      var _ = instruct(out, payments);
    }
    return all.size();
  }

  /** Waits until no transfer is open, and cancels those that cannot settle. */
  void await() throws IOException {
    patience.await(() -> {
      try {
        List<Open> payers = open(out);
        List<Open> receivers = open(in);
        cancelUnless(out, payers, receivers);
        cancelUnless(in, receivers, payers);
        if (!payers.isEmpty()) {
          Answers.requireNoneUnapproved(out.books());
        }
        return obstacle(payers);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** Ends the old ledger's sides. One that holds a lock may still settle. */
  static void withdraw(Transit out, Polling patience) throws IOException {
    open(out).forEach(one -> out.books().cancel(one.reference()));
    patience.await(() -> {
      try {
        return obstacle(open(out));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static Optional<String> obstacle(List<Open> payers) {
    return payers.stream()
        .findFirst()
        .map(first ->
            "%d of the transfers have yet to end, such as %s; look it up, and run this again"
                .formatted(payers.size(), first.reference()));
  }

  private static List<Open> open(Transit end) throws IOException {
    return end.books().instructions(end.account()).stream()
        .filter(one ->
            one.client().equals(end.books().client()) && one.reference().startsWith(Transit.MARK))
        .toList();
  }

  private static void cancelUnless(Transit end, List<Open> sides, List<Open> others) {
    Set<@Nullable String> tickets = others.stream().map(Open::ticket).collect(toSet());
    for (Open one : sides) {
      boolean isUnderWay =
          one.status() == InstructionStatus.LOCKED || one.status() == InstructionStatus.OVERDUE;
      if (one.status() == InstructionStatus.SHORT
          || (!isUnderWay && !tickets.contains(one.ticket()))) {
        end.books().cancel(one.reference());
      }
    }
  }

  private static List<Receipt> instruct(Transit end, List<InstructionRequest> sides)
      throws IOException {
    List<ItemResult<Receipt>> results = end.books().instruct(sides);
    Answers answers = new Answers(end.books());
    for (int at = 0; at < results.size(); at++) {
      answers.note("for the transfer " + sides.get(at).reference(), results.get(at).error());
    }
    answers.requireDone();
    return results.stream().map(ItemResult::orThrow).toList();
  }

  /** The payer is the one with a ticket. */
  private static InstructionRequest side(
      Transit end,
      Map.Entry<String, BigDecimal> leg,
      String run,
      Instant deadline,
      @Nullable String ticket) {
    boolean isCash = Asset.of(leg.getKey()).tree() == Tree.CASH;
    String amount = leg.getValue().toPlainString();
    return InstructionRequest.of(field ->
        switch (field) {
          case REFERENCE -> Transit.MARK + run + "/" + leg.getKey();
          case SIDE -> ticket == null ? Side.RECEIVE : Side.DELIVER;
          case ISIN -> isCash ? null : leg.getKey();
          case QUANTITY -> isCash ? null : amount;
          case SECURITIES_ACCOUNT -> isCash ? null : end.account();
          case CURRENCY -> isCash ? leg.getKey() : null;
          case AMOUNT -> isCash ? amount : null;
          case CASH_ACCOUNT -> isCash ? end.account() : null;
          case DEADLINE -> Times.format(deadline);
          case TICKET -> ticket;
          default -> null;
        });
  }
}
