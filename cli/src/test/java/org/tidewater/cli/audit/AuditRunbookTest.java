package org.tidewater.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Routing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;

/** Performs docs/operate/audit.md as it is written, on running processes under load. */
@Timeout(300)
class AuditRunbookTest {
  private static final LedgerName CUSTODIAN = new LedgerName("harbor-custody");
  private static final LedgerName BANK = new LedgerName("granite-bank");
  private static final Topology SHAPE =
      new Topology(
          List.of(
              new Member(LiveNetwork.MERIDIAN, LedgerKind.DEPOSITORY, null, null),
              new Member(LiveNetwork.CALDERA, LedgerKind.CENTRAL_BANK, null, null),
              new Member(CUSTODIAN, LedgerKind.CUSTODIAN, LiveNetwork.MERIDIAN, null),
              new Member(BANK, LedgerKind.BANK, null, LiveNetwork.CALDERA),
              new Member(ALDER, LedgerKind.INSTITUTION, CUSTODIAN, BANK),
              new Member(BIRCH, LedgerKind.INSTITUTION, CUSTODIAN, BANK)));

  @Test
  void anExportUnderLoadVerifiesAndATamperedOneDoesNot(@TempDir Path folder) throws Exception {
    Settings smallPages =
        new Settings(
            Ladder.DEFAULT,
            Limits.DEFAULT.withHistory(Limits.DEFAULT.postingsMillis(), 512),
            Tuning.DEFAULT,
            Routing.DIRECT);
    try (LiveNetwork live =
            LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), SHAPE, smallPages);
        Terminal terminal = new Terminal(folder);
        Trading trading = live.trade(ALDER, BIRCH)) {
      terminal.follow(Manual.read("docs/operate/audit.md"));
      trading.awaitMoreSettled();
      trading.finish();

      assertThat(live.succeed("statement background --ledger alder"))
          .startsWith("row,time,")
          .contains("\nmovement,", ",trade,", "\nclosing,", "\nend,");
      for (String ledger : List.of("meridian", "harbor-custody")) {
        String export = folder.resolve(ledger + ".twa").toString();
        live.succeed("audit export --ledger " + ledger, export);
        assertThat(live.succeed("audit verify", export))
            .endsWith(
                ledger.equals("meridian") ? "VERIFIED\n" : "but not reconciled with meridian\n");
      }
      assertThat(
              live.succeed(
                  "audit export --ledger alder --as-it-stands --json",
                  folder.resolve("unproved.twa").toString()))
          .contains("as_it_stands");
      tamperWith(folder.resolve("alder.twa"), folder.resolve("from-bank.json"), live);
    }
  }

  private static void tamperWith(Path export, Path statement, LiveNetwork live) throws IOException {
    String honest = Files.readString(statement);
    Files.writeString(statement, honest.replaceFirst("(\"amount\":\"-?)", "$11"));
    assertThat(live.fail("audit verify", export.toString(), "--parent", statement.toString()))
        .containsPattern("parent +FAILED")
        .contains("granite-bank: it has");

    Files.writeString(statement, honest.substring(0, honest.indexOf("\"closing\"")));
    assertThat(live.fail("audit verify", export.toString(), "--parent", statement.toString()))
        .contains("from-bank.json is not a whole statement");
    assertThat(live.fail("audit verify", statement.toString())).contains("not an audit export");

    byte[] bytes = Files.readAllBytes(export);
    Files.write(export, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(live.fail("audit verify", export.toString())).contains("cut short");

    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    bytes[text.lastIndexOf(LiveNetwork.ACCOUNT)]++;
    Files.write(export, bytes);
    assertThat(live.fail("audit verify", export.toString()))
        .containsPattern("chain +FAILED")
        .containsPattern("balances +FAILED");
  }
}
