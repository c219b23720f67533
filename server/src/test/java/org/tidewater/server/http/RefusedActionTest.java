package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.BusinessDays;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.Secret;

/** The ledger also remembers the refusal of a word that a replica could not read for it. */
class RefusedActionTest extends WithClient {
  private static final String MONDAY = "2099-01-05";
  private static final String TUESDAY = "2099-01-06";

  @ParameterizedTest
  @CsvSource({MONDAY + ",record_date", TUESDAY + ",payment_date"})
  void noCopyOfAnAnnouncementActsOnceItsDayIsOpen(String closed, String field) throws Exception {
    String terms =
        """
        {"id": "div", "type": "dividend", "isin": "%s", "currency": "USD", "rate": "1",
         "record_date": "%s", "payment_date": "%s", "paying_ledger": "child"}
        """
            .formatted(ApiRig.ISIN, MONDAY, TUESDAY);
    synchronized (rig.csd) {
      rig.csd.apply(System.currentTimeMillis(), new Command.SealKey(new Secret(1, 2, 3, 4)));
    }
    client.issue(SupplyRequest.of("issue", "a", SHARES, 1)).join();
    publishHolidays(closed);
    assertThat(post("", terms)).contains("not_a_business_day", field);
    publishHolidays();

    assertThat(post("", terms)).contains("it was refused");
    assertThat(rig.send(OPERATOR, "GET", "corporate-actions", "").body()).doesNotContain("div");
    assertThat(post("?after_refusal=" + lastRefusal(), terms)).doesNotContain("error");
  }

  /** {@code DividendTest} shows that no copy acts after such a refusal. */
  @Test
  void aPaymentOrACorrectionOfAnUnknownActionIsANumberedRefusal() throws Exception {
    assertThat(post("/pay", "{\"id\": \"div\", \"total\": \"1\"}")).contains("unknown_action");
    assertThat(lastRefusal()).isEqualTo(1);

    String correction = "{\"id\": \"div\", \"account\": \"a\", \"position\": \"1\"}";
    assertThat(post("/correct?action_revision=0", correction)).contains("unknown_action");
    assertThat(lastRefusal()).isEqualTo(2);
  }

  private void publishHolidays(String... days) {
    List<String> weekdays = List.of("monday", "tuesday");
    BusinessDays calendar =
        new BusinessDays("UTC", weekdays, List.of(days), "08:00", "16:00", null, null);
    long edition = client.rulebook().calendar().join().edition();
    client.rulebook().publishCalendar(calendar, edition).join();
  }

  private long lastRefusal() {
    return client.credentials().whoAmI().join().lastRefusal();
  }

  private String post(String step, String body) throws Exception {
    return rig.send(OPERATOR, "POST", "corporate-actions" + step, body).body();
  }
}
