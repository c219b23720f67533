package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TicketTest {
  private static final Ticket LARGEST =
      new Ticket(
          new Secret(1, 2, 3, 4).hash(),
          false,
          new Leg(Asset.of("ZZZZZZZZZZZ9"), new Amount(Long.MAX_VALUE)),
          new Leg(Asset.of("EUR"), new Amount(Long.MAX_VALUE)),
          new Deadline(1_800_000_000_000L));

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
