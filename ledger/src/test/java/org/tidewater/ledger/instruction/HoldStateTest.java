package org.tidewater.ledger.instruction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Subtree;

class HoldStateTest {
  @ParameterizedTest
  @CsvSource({"a/b, a, a", "a, a/b, a", "a/b, a/c/d, a", "a, b/c,"})
  void onlyOneWhoCoversAllThatHaveHeldItMayReleaseIt(String first, String second, String least) {
    HoldState hold = HoldState.NEVER_HELD.heldBy(under(first)).heldBy(under(second));

    assertThat(hold.placedBy()).isEqualTo(least == null ? Subtree.WHOLE : under(least));
  }

  private static Subtree under(String top) {
    return new Subtree(new AccountPath(top));
  }
}
