package org.tidewater.server.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.SetupFiles;

class SetupFilesTest {
  private final SetupFiles files = new SetupFiles(new FileRules(), null);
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
    Path file = write("reference,from,to,account,asset,amount\nm1,f/a,f/b,f/b,USD,12");

    assertThatThrownBy(() -> files.moves(file)).hasMessageContaining("cut off");
    assertThatThrownBy(() -> files.positions(file, "opening")).hasMessageContaining("cut off");
    assertThatThrownBy(() -> files.accounts(write("account\nf/equ")))
        .hasMessageContaining("cut off");
  }

  private Path write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "rows", ".csv"), text);
  }
}
