package org.tidewater.files.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.files.FileException;
import org.tidewater.files.Problems;

class CsvTableTest {
  private static final CsvTable TABLE =
      new CsvTable(
          List.of("desk_name", "amount"),
          List.of("cash_account", "settlement_date", "hold", "ticket", "internal"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "desk_name,amount\na,1\nb,2\n",
        "\uFEFFdesk_name,amount\r\na,1\r\nb,2",
        "\"AMOUNT\";\"Desk Name\"\n\"1\";\"a\"\n2;b\n",
        "amount\tnote\tdeskName\n1\tx, y\ta\n2\t\tb\n",
        "Desks, by amount\n\nsep=,\ndesk_name, amount\n a , 1 \n,\n\nb,2,,\n",
      })
  void readsEverySpellingAlike(String text) throws IOException {
    assertThat(read(text)).containsExactly("a=1", "b=2");
  }

  @Test
  void namesTheRowAndFieldOfEveryProblem() {
    assertThatThrownBy(() -> read("desk_name,amount\na,-1\n\n,2\nc,1,000\nd,9223372036854775808\n"))
        .hasMessageContaining("desks.csv: row 2, amount: '-1'")
        .hasMessageContaining("row 4, desk_name: is empty")
        .hasMessageContaining("row 5: has more fields than the header")
        .hasMessageContaining("row 6, amount");
  }

  @Test
  void anUnquotedSeparatorBeforeAnEmptyLastColumnChangesNoNumber() {
    assertThatThrownBy(() -> read("desk_name,amount,note\na,1,000,\n"))
        .hasMessageContaining("row 2: has more fields than the header");
  }

  @Test
  void explainsABadHeader() {
    assertThatThrownBy(() -> read("")).hasMessageContaining("no header row");
    assertThatThrownBy(() -> read("desk_name\na\n")).hasMessageContaining("lacks amount");
    assertThatThrownBy(() -> read("desk_name,amount,Amount\n"))
        .hasMessageContaining("repeats amount");
  }

  @ParameterizedTest
  @CsvSource({
    "cash_acount, cash_account",
    "cash_accoumt, cash_account",
    "Cash Acct., cash_account",
    "Cash Accounts, cash_account",
    "Cash Account No, cash_account",
    "Settle Date, settlement_date",
    "Intended Settlement Date, settlement_date",
    "On Hold, hold",
    "hold?, hold",
    "hodl, hold"
  })
  void refusesToSkipAColumnThatMayBeAnOptionalOneMisspelt(String title, String meant) {
    assertThatThrownBy(() -> read("desk_name,amount," + title + "\na,1,x\n"))
        .hasMessageContaining("row 1: the column '" + title + "' may mean " + meant);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ticker",
        "holder",
        "threshold",
        "Internal ID",
        "cash",
        "Cash Amount",
        "Trade Date",
        "On Hold,hold"
      })
  void skipsAColumnOfTheUsersOwn(String titles) throws IOException {
    assertThat(read("desk_name,amount," + titles + "\na,1,x\n")).containsExactly("a=1");
  }

  @Test
  void stopsAfterTooManyProblems() {
    assertThatThrownBy(() -> read("desk_name,amount\n" + "a,x\n".repeat(10_000)))
        .isInstanceOfSatisfying(
            FileException.class, e -> assertThat(e.problems()).hasSize(Problems.MAX + 1));
  }

  private static List<String> read(String text) throws IOException {
    List<String> rows = new ArrayList<>();
    TABLE.read(
        "desks.csv",
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        row -> rows.add(row.parse("desk_name", name -> name) + "=" + row.wholeNumber("amount")));
    return rows;
  }
}
