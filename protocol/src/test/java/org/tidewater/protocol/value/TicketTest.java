package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.OffsetDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TicketTest {
  private static final Ticket LARGEST =
      new Ticket(
          Ticket.LEVEL,
          new Secret(1, 2, 3, 4).hash(),
          false,
          new Leg(Asset.of("ZZZZZZZZZZZ9"), new Amount(Long.MAX_VALUE)),
          new Leg(Asset.of("EUR"), new Amount(Long.MAX_VALUE)),
          new Deadline(1_800_000_000_000L),
          SettlementDate.decode(1_799_000_000_000L, 840),
          -1,
          -3,
          new ReplyKey(-1, -2));

  @ParameterizedTest
  @CsvSource({
    "2031-03-18T00:00:00Z, 2031-03-18T00:00:00Z, true",
    "2031-03-18T00:00:00Z, 2031-03-18T23:59:59Z, true",
    "2031-03-18T00:00:00Z, 2031-03-18T09:00:00+09:00, true",
    "2031-03-18T00:00:00Z, 2031-03-18T00:00:00+09:00, true",
    "2031-03-17T00:00:00Z, 2031-03-18T08:00:00+09:00, false",
    "2031-03-17T23:00:00Z, 2031-03-18T08:00:00+09:00, true",
    "2031-03-18T00:00:00Z, 2031-03-17T20:00:00-05:00, false",
    "2031-03-18T00:00:00Z, 2031-03-17T09:00:00-05:00, false",
    "2031-03-18T17:00:00Z, 2031-03-17T12:00:00Z, false",
    "2031-03-18T00:00:00Z, 1970-01-01T00:00:00Z, true",
    "2031-03-18T00:00:00Z, 2031-03-17T00:00:00Z, false",
    "2031-03-18T00:00:00Z, 2031-03-17T09:59:59Z, false",
    "2031-03-18T09:00:00Z, 2031-03-20T09:00:00Z, false"
  })
  void twoDatesMustBeOnOneDay(OffsetDateTime one, OffsetDateTime other, boolean agree) {
    SettlementDate first = throughATicket(one);
    SettlementDate second = throughATicket(other);
    assertThat(first.agreesWith(second)).isEqualTo(agree);
    assertThat(second.agreesWith(first)).isEqualTo(agree);
  }

  @ParameterizedTest
  @CsvSource({
    "alder-capital, Alder Capital, true",
    "Société Générale S.A., SOCIETE GENERALE SA, true",
    "ALDRGB2L, ALDRGB2LXXX, true",
    "ALDRGB2L, ALDRGB2L001, false",
    "alder, alder-capital, false",
    "野村, 大和, false"
  })
  void onlyTheLettersAndDigitsOfANameCount(String one, String other, boolean same) {
    HashLock hash = LARGEST.hash();
    assertThat(new PartyName(one).digest(hash) == new PartyName(other).digest(hash))
        .isEqualTo(same);
  }

  @Test
  void twoTicketsOfOnePartyHaveNothingInCommon() {
    PartyName alder = new PartyName("alder");
    assertThat(alder.digest(LARGEST.hash())).isNotEqualTo(alder.digest(new HashLock(1, 2, 3, 4)));
  }

  private static SettlementDate throughATicket(OffsetDateTime time) {
    int minutes = time.getOffset().getTotalSeconds() / 60;
    return Ticket.parse(
            dated(SettlementDate.decode(time.toInstant().toEpochMilli(), minutes)).text())
        .date();
  }

  private static Ticket dated(SettlementDate date) {
    return new Ticket(
        Ticket.LEVEL, LARGEST.hash(), false, null, LARGEST.cash(), LARGEST.deadline(), date, 0, 0);
  }

  @Test
  void aTicketIsOneShortLineThatSurvivesWrapping() {
    String text = LARGEST.text();
    assertThat(text).hasSizeLessThanOrEqualTo(200).matches("[\\w.-]+");
    assertThat(Ticket.parse(" " + text.substring(0, 35) + "\r\n" + text.substring(35) + "\n"))
        .isEqualTo(LARGEST);
  }

  @Test
  void anyChangedOrMissingCharacterIsNoticed() {
    String text = LARGEST.text();
    for (int i = 0; i < text.length(); i++) {
      String head = text.substring(0, i);
      String changed = head + (text.charAt(i) == 'A' ? 'B' : 'A') + text.substring(i + 1);
      assertThatThrownBy(() -> Ticket.parse(changed))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("ticket");
      assertThatThrownBy(() -> Ticket.parse(head))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("ticket");
    }
  }

  @Test
  void theHashIsSha256OfTheSecretsBytes() {
    assertThat(new Secret(0, 0, 0, 0).hash())
        .hasToString("66687aadf862bd776c8fc18b8e9f8e20089714856ee233b3902a591d0d5f2925");
  }
}
