package org.tidewater.replica.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;

class SecretsTest {
  private static final String KEY = "01".repeat(32);
  private static final Order.Settle SALE = order(Side.DELIVER, "a", 1, 2, 3);

  @Test
  void anInstructionThatIsSentAgainHasItsSecretWhateverItsAccountsOrHold() {
    assertThat(secret(KEY, "c", "r", order(Side.DELIVER, "b", 1, 2, 3).deferred(0, true)))
        .isEqualTo(secret(KEY, "c", "r", SALE));
  }

  @Test
  void orWhateverDecimalsItsIsinHasBeenListedWithSince() {
    assertThat(secret(KEY, "c", "r", SALE.rescaled(isin -> isin.withDecimals(2))))
        .isEqualTo(secret(KEY, "c", "r", SALE));
  }

  @Test
  void anotherKeyClientReferenceTermOrAmendmentGivesAnother() {
    Order.Settle amended =
        SALE.named(new PartyNames(null, new PartyName("x"), new ByName(null, 0, 1, 0)));
    assertThat(
            List.of(
                secret(KEY, "c", "rr", SALE),
                secret("02".repeat(32), "c", "rr", SALE),
                secret(KEY, "cr", "r", SALE),
                secret(KEY, "d", "rr", SALE),
                secret(KEY, "c", "rs", SALE),
                secret(KEY, "c", "rr", amended),
                secret(KEY, "c", "rr", order(Side.RECEIVE, "a", 1, 2, 3)),
                secret(KEY, "c", "rr", order(Side.DELIVER, "a", 9, 2, 3)),
                secret(KEY, "c", "rr", order(Side.DELIVER, "a", 1, 9, 3)),
                secret(KEY, "c", "rr", order(Side.DELIVER, "a", 1, 2, 9))))
        .doesNotHaveDuplicates();
  }

  private static Secret secret(String key, String client, String reference, Order.Settle order) {
    return new Secrets(LedgerKey.parse(key))
        .of(new ClientId(client), new Reference(reference), order);
  }

  private static Order.Settle order(
      Side side, String account, long shares, long cents, long deadline) {
    AccountPath path = new AccountPath(account);
    return new Order.Settle(
        side,
        Split.of(Asset.of("US0378331005"), new Amount(shares), path),
        Split.of(Asset.of("EUR"), new Amount(cents), path),
        new Deadline(deadline),
        Scope.NETWORK,
        0,
        null);
  }
}
