package org.tidewater.server.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.CorporateActionFile;
import org.tidewater.files.instruct.SetupFiles;
import org.tidewater.files.iso.Aliases;

class SetupFilesTest {
  private final SetupFiles files = ignoring();
  @TempDir Path folder;

  @Test
  void aPositionsReferenceFollowsFromItsAccountAndAssetAlone() throws IOException {
    var first = files.positions(write("account,asset,amount\nf/a,USD,1\nf/b,usd,2\n"), "opening");
    var second = files.positions(write("Amount;Account;Asset\n2,50;f/b;USD\n"), "opening");

    assertThat(second.getFirst().amount()).isEqualTo("2.50");
    assertThat(second.getFirst().reference())
        .isEqualTo(first.getLast().reference())
        .isNotEqualTo(first.getFirst().reference());
    assertThatThrownBy(
            () -> files.positions(write("account,asset,amount\nf/a,USD,1\nf/a,usd,2\n"), "opening"))
        .hasMessageContaining("repeats row 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          m1,f/a,f/b,USD,5          | reference: repeats row 2
          m2,f/a,f/a,USD,5          | to: is the account that it comes from
          m2,f/a,f/b,USD,0          | amount: must be more than zero
          m2,f/a,f/b,USD,0.001      | amount:
          m2,f/a,f/b,US0378331006,5 | asset:
          m2,f/a,f b!,USD,5         | to:
          1.23457E+11,f/a,f/b,USD,5 | reference:
          """)
  void aFaultyRowRefusesTheFileByItsColumn(String row, String reason) {
    assertThatThrownBy(() ->
            files.moves(
                write("reference,from,to,asset,amount\nm1,f/a,f/b,USD,1.50\n" + row + "\n")))
        .isInstanceOf(FileException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void aRowOfSumsOpensNoAccount() throws IOException {
    Path file = write("account,asset,amount\nf/a,USD,5.00\nTotal,USD,5.00\n");

    assertThatThrownBy(() -> files.positions(file, "opening")).hasMessageContaining("row of sums");
    assertThatThrownBy(() -> files.accounts(file)).hasMessageContaining("row of sums");
    assertThat(files.accounts(write("account\nf/total\n"))).containsExactly("f/total");
  }

  @Test
  void aFileThatStopsInItsLastRowGivesNothing() throws IOException {
    assertThatThrownBy(
            () -> files.moves(write("reference,from,to,asset,amount\nm1,f/a,f/b,USD,12")))
        .hasMessageContaining("cut off");
    assertThatThrownBy(() -> files.positions(write("account,asset,amount\nf/b,USD,12"), "opening"))
        .hasMessageContaining("cut off");
    assertThatThrownBy(() -> files.accounts(write("account\nf/equ")))
        .hasMessageContaining("cut off");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          account,asset,amount,remark~a,USD,48,300.00~                   | 48,300.00' may be one
          account,asset,amount,note,memo~a,USD,1,048,300.00~             | 1,048' may be one
          account,asset,amount,reference~a,USD,48,50~                    | 48,50' may be one
          account,asset,price,amount,note~a,XS0000000017,1,037,64~       | 1,037' may be one
          account,asset,name,amount,note~a,USD,Fund,2,500,~              | Fund,2' may be one
          account,asset,amount,note~a,USD,48,300.00,~Total,,48,300.00,~  | 48,300.00' may be one
          account,asset,quantity,amount~a,XS0000000017,64,2368~          | the column 'quantity'
          account,asset,amount,D/C~a,USD,5.00,D~                         | the column 'D/C'
          Record count: 2~account,asset,amount~a,USD,5.00~               | the rows number 1
          Control total,9.00~account,asset,amount~a,USD,5.00~            | add up to 5.00
          account,asset,amount~a,USD,5.00~Total,,9.00~                   | add up to 5.00
          account,asset,amount~a,XS0000000017,5~Total quantity,9~        | quantities add up to 5
          account,asset,amount~a,USD,5.00~Subtotal,USD,5.00~             | row of sums
          b,USD,4.00~account,asset,amount~a,USD,5.00~                    | above the header
          account,asset,amount~                                          | no row
          """)
  void positionsHaveTheGuardsOfInstructions(String text, String reason) {
    assertThatThrownBy(() -> files.positions(write(text.replace('~', '\n')), "opening"))
        .isInstanceOf(FileException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "account,asset,amount,remark~count-1,USD,\"48,300.00\"~rows,USD,5,12 apples~",
        "account,asset,amount,row~count-1,USD,48300,100~rows,USD,5,101~",
        "account,asset,amount,note,~count-1,USD,48300,late,~rows,USD,5,,~",
        "Control total,48305.00~account,asset,amount,note~count-1,USD,48300~rows,USD,5~",
        "Holdings~Record count: 2~;Account;Asset;Amount~0;count-1;USD;48.300,00~1;rows;USD;5~",
        "account,asset,amount~count-1,USD,48300~rows,USD,5~Total,,48305~Record count: 2~"
      })
  void andSoundOnesPassThem(String text) throws IOException {
    assertThat(files.positions(write(text.replace('~', '\n')), "opening"))
        .extracting(one -> one.account() + " " + one.amount())
        .containsExactly("count-1 48300.00", "rows 5.00");
  }

  @Test
  void aColumnThatIsNotKnownRefusesMovesAndAccountsUnlessItIsIgnored() throws IOException {
    Path moves = write("reference,from,to,asset,amount,State\nm1,f/a,f/b,USD,1.50,Void\n");
    Path accounts = write("account,State\nf/a,Closed\n");

    assertThatThrownBy(() -> files.moves(moves)).hasMessageContaining("'State' holds 'Void'");
    assertThatThrownBy(() -> files.accounts(accounts)).hasMessageContaining("'State'");
    assertThat(ignoring("state").moves(moves)).hasSize(1);
    assertThat(ignoring("state").accounts(accounts)).containsExactly("f/a");
  }

  @Test
  void anAliasStandsForItsAccount() throws IOException {
    String alias = Aliases.of("f/a");

    assertThat(files.positions(write("account,asset,amount\n" + alias + ",USD,1\n"), "opening"))
        .isEqualTo(files.positions(write("account,asset,amount\nf/a,USD,1\n"), "opening"));
    assertThat(files.moves(write("reference,from,to,asset,amount\nm," + alias + ",f/b,USD,1\n")))
        .extracting(MoveRequest::from)
        .containsExactly("f/a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,type,isin,currency,record_date,rate,note~d,dividend,XS0000000017,USD,2030-01-31,1,25~      | may be one
          id,type,isin,currency,record_date,rate,Status~d,dividend,XS0000000017,USD,2030-01-31,1,Draft~ | 'Status'
          id,type,isin,currency,record_date,rate,Pay Date~d,DVCA,XS0000000017,USD,2030-01-31,1,2030-02-01~ | 'Pay Date'
          Count: 2~id,type,isin,currency,record_date,rate~d,dividend,XS0000000017,USD,2030-01-31,1~     | number 1
          """)
  void announcementsHaveThemToo(String text, String reason) {
    var actions = new CorporateActionFile(null, null, ZoneOffset.UTC, List.of(), "keel");

    assertThatThrownBy(() -> actions.read(write(text.replace('~', '\n')), _ -> {}))
        .hasMessageContaining(reason);
  }

  private static SetupFiles ignoring(String... columns) {
    return new SetupFiles(new FileRules(), null, List.of(columns), _ -> "f/a");
  }

  private Path write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "rows", ".csv"), text);
  }
}
