package org.tidewater.files.instruct;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;

/** The accounts that an instruction names. */
public final class NamedAccounts {
  private NamedAccounts() {}

  public static Stream<String> of(InstructionRequest terms) {
    return Stream.concat(
        Stream.of(terms.securitiesAccount(), terms.cashAccount()).filter(Objects::nonNull),
        Stream.of(terms.securitiesAllocations(), terms.cashAllocations())
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .map(Share::account));
  }

  public static InstructionRequest renamed(InstructionRequest terms, UnaryOperator<String> names) {
    String securities = terms.securitiesAccount();
    String cash = terms.cashAccount();
    return with(
        terms,
        securities == null ? null : names.apply(securities),
        cash == null ? null : names.apply(cash),
        renamed(terms.securitiesAllocations(), names),
        renamed(terms.cashAllocations(), names));
  }

  /** A leg that is given allocations has their sum as its total. */
  static InstructionRequest with(
      InstructionRequest terms,
      @Nullable String securitiesAccount,
      @Nullable String cashAccount,
      @Nullable List<Share> securitiesShares,
      @Nullable List<Share> cashShares) {
    return InstructionRequest.of(field ->
        switch (field) {
          case QUANTITY -> securitiesShares == null ? terms.quantity() : null;
          case AMOUNT -> cashShares == null ? terms.amount() : null;
          case SECURITIES_ACCOUNT -> securitiesAccount;
          case CASH_ACCOUNT -> cashAccount;
          case SECURITIES_ALLOCATIONS -> securitiesShares;
          case CASH_ALLOCATIONS -> cashShares;
          default -> field.of(terms);
        });
  }

  private static @Nullable List<Share> renamed(
      @Nullable List<Share> shares, UnaryOperator<String> names) {
    return shares == null
        ? null
        : shares.stream()
            .map(share -> new Share(names.apply(share.account()), share.amount()))
            .toList();
  }
}
