package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;

class ClaimIncomeTest extends ActionFixture {
  @Test
  void aClaimCannotHaveTheIncomeAccountPay() {
    fundAgent(1_000);
    announce();
    payAndWait();
    backUp();
    Instruction paid = pay("alpha", "gamma").first;
    rebuild("alpha");

    Order fromIncome =
        Reallocation.of(
            (Order.Settle) paid.order(), 0, null, Split.of(EURO, new Amount(50), INCOME));

    assertThat(claim("alpha", new Command.Instruct(CLIENT, paid.reference(), fromIncome, null)))
        .extracting("reason")
        .isEqualTo(Refusal.INCOME_ACCOUNT);
  }
}
