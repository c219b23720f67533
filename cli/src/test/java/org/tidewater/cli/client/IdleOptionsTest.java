package org.tidewater.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.cli.live.CommandRun;

/** An option that would have no effect is refused, before any file or ledger is looked for. */
class IdleOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "instruct --ledger a --side sell --settlement-date 2030-01-31 --zone Asia/Tokyo, --zone",
    "instruct --ledger a --side sell --decimal-mark comma, --decimal-mark",
    "instruct --ledger a --side sell --date-order dmy, --date-order",
    "instruct --ledger a --side sell --ignore-columns x, --ignore-columns",
    "instruct --ledger a --side sell --dry-run, --dry-run",
    "instruct --ledger a f.csv --hold, --hold",
    "instruct --ledger a f.csv --out t.csv --json, --json",
    "instruct --check f.csv --ledger a, --ledger",
    "instruct --check f.csv --profile p.json, --profile",
    "instruct --check f.csv --timeout 5, --timeout",
    "instruct --check f.csv --out t.csv, --out",
    "balances --profile p.json --dir d, --dir",
    "advice --ledger a T-1 --json, --json",
    "holdings --ledger a --json, --json",
    "hand-over --ledger a --replica 1, --replica",
    "restart --ledger a --replica 1, --replica",
    "restart --ledger a --also p.json, --also",
    "restore --from b --check --accept-local-loss, --accept-local-loss",
    "restore --from b --config c --export e --accept-local-loss, --accept-local-loss",
    "provision --network n --dir d --hosts-file h --host-cores 8, --host-cores",
    "provision --network n --dir d --hosts-file h --host-memory 8, --host-memory"
  })
  void isRefusedByName(String command, String option) {
    CommandRun run = CommandRun.of(List.of(command.split(" ", -1)));

    assertThat(run.exitCode()).as(run.err()).isEqualTo(2);
    assertThat(run.err()).contains(option + " has no effect");
  }
}
