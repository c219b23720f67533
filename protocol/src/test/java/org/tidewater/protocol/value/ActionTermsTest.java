package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Positive;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;

class ActionTermsTest {
  private static final Asset SHARE = Asset.of("US0378331005");
  private static final Asset EURO = Asset.of("EUR");

  private static ActionTerms atRate(long numerator, long denominator) {
    return new ActionTerms(
        ActionId.of("DIV-1"),
        ActionTerms.Type.COUPON,
        SHARE,
        EURO,
        numerator,
        denominator,
        5,
        6,
        7);
  }

  @Property
  void proceedsAreRoundedDownAndNeverWrap(
      @ForAll @Positive long position,
      @ForAll @Positive long numerator,
      @ForAll @Positive long denominator) {
    BigInteger exact =
        BigInteger.valueOf(position)
            .multiply(BigInteger.valueOf(numerator))
            .divide(BigInteger.valueOf(denominator));

    assertThat(atRate(numerator, denominator).proceedsOf(position))
        .isEqualTo(exact.min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
  }

  @Example
  void aVoucherNamesItsCurrency() {
    assertThat(Vouchers.of(Asset.of("USD"), 0).code()).isEqualTo("XVDUEUSD0004");
    assertThat(Vouchers.of(EURO, Vouchers.SERIES - 1).code()).startsWith("XVDUEEURZZZ");
    assertThat(Vouchers.currencyOf(Vouchers.of(EURO, 77))).isEqualTo(EURO);
    assertThat(Vouchers.currencyOf(SHARE)).isNull();
  }

  @Property
  void itsMessagesComeBack(@ForAll @Positive long number, @ForAll ActionStage stage) {
    Secret secret = new Secret(number, 1, 2, 3);
    Amount amount = new Amount(number);
    List<Message> messages =
        List.of(
            new Message.Notice(atRate(number, 3), stage, 77, new Seal(number)),
            new Message.Proceeds(ActionId.of("DIV-1"), amount, secret),
            new Message.Present(
                secret.hash(), new Leg(Vouchers.of(EURO, 77), amount), new Deadline(9_000)));

    assertThat(MessageRun.of(messages)).containsExactlyElementsOf(messages);
  }
}
