package org.tidewater.harness.workload;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;

class WorkloadFilesTest {
  @Test
  void aUsersOwnFileIsNotTakenForAnEarlierWorkloads(@TempDir Path own) throws IOException {
    Path ledgers = Files.writeString(own.resolve("ledgers.csv"), "name,kind\n");
    WorkloadFiles.checkReplaceable(own, ledgers);
    assertThatThrownBy(() -> WorkloadFiles.checkReplaceable(own, null))
        .hasMessageContaining("ledgers.csv is not part");

    Files.writeString(own.resolve("trades.csv"), "reference,side\n");
    assertThatThrownBy(() -> WorkloadFiles.checkReplaceable(own, ledgers))
        .hasMessageContaining("trades.csv is not part");
  }

  @Test
  void aLongFileKeepsItsOrderAndItsProblemsTheirRows(@TempDir Path folder) throws IOException {
    Trade[] trades =
        IntStream.rangeClosed(1, 30_000)
            .mapToObj(n -> Workloads.sale("a" + n % 97, "b", n, 0))
            .toArray(Trade[]::new);
    WorkloadFiles.write(Workloads.of(List.of(), trades), folder);
    assertThat(WorkloadFiles.read(folder).trades()).containsExactly(trades);

    // "Aa" and "BB" have one hash.
    String terms = ",0,0,alder,a,birch,b,XS0000000017,1,USD,1,9\n";
    String rows = "Aa" + terms + "BB" + terms + "BB" + terms + "x,soon\n" + "y,\"";
    Files.writeString(folder.resolve("trades.csv"), rows, APPEND);
    assertThatThrownBy(() -> WorkloadFiles.read(folder))
        .isInstanceOfSatisfying(
            FileException.class,
            e ->
                assertThat(e.problems())
                    .extracting(Problem::row)
                    .containsExactly(30_004L, 30_005L, 30_006L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          holdings | nobody,x,USD,1                  | row 3, ledger: 'nobody': no ledger is named
          holdings | alder,a/b/c/d/e/f,USD,1         | row 3, account: 'a/b/c/d/e/f': expected one
          holdings | alder,a,USD,1                   | a has sub-accounts
          holdings | alder,a/x/y,USD,1               | a/x holds, so it cannot have sub-accounts
          holdings | harbor-custody,own,USD,1        | asset: harbor-custody is not in the tree
          holdings | birch,b,XS0000000018,1          | row 3, asset: 'XS0000000018': the ISIN's check
          holdings | birch,b,USD,9223372036854775807 | add up to more than 63 bits
          trades   | t,5,4,alder,a,birch,b,XS0000000017,1,USD,1,9 | buyer_at_ms: is before
          trades   | t,0,0,alder,a,birch,b,USD,1,USD,1,9          | isin: USD is not an ISIN
          trades   | a-b-1,0,0,alder,a,birch,b,XS0000000017,1,USD,1,9 | id: an earlier trade
          """)
  void namesWhatIsWrong(String file, String row, String message, @TempDir Path folder)
      throws IOException {
    WorkloadFiles.write(
        Workloads.of(List.of(Workloads.cash("a/x", 1)), Workloads.sale("a", "b", 1, 0)), folder);
    Files.writeString(folder.resolve(file + ".csv"), row, APPEND);
    assertThatThrownBy(() -> WorkloadFiles.read(folder)).hasMessageContaining(message);
  }
}
