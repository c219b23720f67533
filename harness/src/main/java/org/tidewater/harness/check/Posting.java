package org.tidewater.harness.check;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.harness.history.SentOrder;
import org.tidewater.protocol.value.Tree;

/** What an order does to one of its own accounts if it settles. */
record Posting(String account, String asset, BigDecimal change) {
  static List<Posting> of(SentOrder order) {
    return switch (order) {
      case SentOrder.Instruct(InstructionRequest request) -> of(request);
      case SentOrder.Move(MoveRequest move) ->
          List.of(
              of(move.from(), move.asset(), move.amount(), false),
              of(move.to(), move.asset(), move.amount(), true));
      case SentOrder.Issue(SupplyRequest issue) ->
          List.of(of(issue.account(), issue.asset(), issue.amount(), true));
      case SentOrder.Redeem(SupplyRequest redemption) ->
          List.of(of(redemption.account(), redemption.asset(), redemption.amount(), false));
    };
  }

  static Tree treeOf(String asset) {
    return asset.length() == 3 ? Tree.CASH : Tree.SECURITIES;
  }

  Tree tree() {
    return treeOf(asset);
  }

  private static Posting of(String account, String asset, String amount, boolean credit) {
    BigDecimal size = new BigDecimal(amount);
    return new Posting(account, asset, credit ? size : size.negate());
  }

  private static List<Posting> of(InstructionRequest request) {
    boolean receives = request.side() == InstructionRequest.Side.RECEIVE;
    List<Posting> postings = new ArrayList<>();
    String isin = request.isin();
    if (isin != null) {
      shares(request.securitiesAllocations(), request.securitiesAccount(), request.quantity())
          .forEach(share -> postings.add(of(share.account(), isin, share.amount(), receives)));
    }
    String currency = request.currency();
    if (currency != null) {
      // In a trade the cash goes against the securities.
      boolean paid = receives == (isin == null);
      String account =
          request.cashAccount() == null ? request.securitiesAccount() : request.cashAccount();
      shares(request.cashAllocations(), account, request.amount())
          .forEach(share -> postings.add(of(share.account(), currency, share.amount(), paid)));
    }
    return postings;
  }

  private static List<InstructionRequest.Share> shares(
      @Nullable List<InstructionRequest.Share> block,
      @Nullable String account,
      @Nullable String total) {
    return block != null
        ? block
        : List.of(new InstructionRequest.Share(requireNonNull(account), requireNonNull(total)));
  }
}
