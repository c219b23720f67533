package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.Correspondent.range;
import static org.tidewater.ledger.OldNotesTest.SECOND_LEVEL;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;

/** A busy channel shares notes, where every ledger that must read or carry them can. */
class WideNotesTest {
  private static final int BODIES = 600;

  private TestNetwork net;

  /** Those ledgers stay at the second level. */
  private void start(String... earlier) {
    net = TestNetwork.ofTheFirstLevel();
    String[] rest =
        net.ledgers.keySet().stream()
            .filter(name -> !List.of(earlier).contains(name))
            .toArray(String[]::new);
    net.upgrade(SECOND_LEVEL, earlier);
    net.upgrade(Rules.UNSTAMPED, rest);
    net = Cards.withInstitutionKeys(net);
  }

  private static boolean isWide(Hop hop) {
    return hop.message() instanceof Message.Note note && note.envelope().isWide();
  }

  private long notes(String hop) {
    return net.hops.stream().filter(one -> one.toString().equals(hop + " Note")).count();
  }

  private void greet(Correspondent one, Correspondent other) {
    Cards.exchange(net, one.name, other.name);
    net.pass(3_000);
    one.send(other.name, 0);
    net.pass(3_000);
    other.send(one.name, 0);
    net.pass(3_000);
    one.send(other.name, 0);
    net.pass(3_000);
    List.of(one.heard, other.heard, net.hops).forEach(List::clear);
  }

  private void flood(Correspondent from, Correspondent to, int millis) {
    from.sendRange(to.name, 0, BODIES);
    from.restoreTwin();
    net.pass(millis);
    assertThat(to.heard).isEqualTo(range(from.name, 0, BODIES));
  }

  @Test
  void aFloodTakesAQuarterOfTheNotes() {
    start();
    Correspondent alpha = new Correspondent(net, "alpha");
    Correspondent beta = new Correspondent(net, "beta");
    greet(alpha, beta);

    flood(alpha, beta, 3_000);

    assertThat(notes("cust1>M")).isLessThan(BODIES / 4);
    net.assertAtRest();
  }

  @ParameterizedTest
  @CsvSource({
    "cust1, alpha, false, 3",
    "M, alpha, false, 3",
    "cust2, alpha, false, 3",
    "beta, alpha, false, 2",
    "alpha, fund1, false, 3",
    "fund1, fund1, true, 2",
    "bank2, fund1, true, 3"
  })
  void eachLedgerOfTheSecondLevelIsSentOnlyWhatItReads(
      String earlier, String ours, boolean isWide, int pairsLevel) {
    start(earlier);
    Correspondent own = new Correspondent(net, ours);
    Correspondent beta = new Correspondent(net, "beta");
    greet(own, beta);

    flood(own, beta, 3_000);
    own.heard.clear();
    flood(beta, own, 3_000);

    assertThat(net.hops.stream().anyMatch(WideNotesTest::isWide)).isEqualTo(isWide);
    assertThat(List.of(own.counterparty("beta").level(), beta.counterparty(ours).level()))
        .containsOnly(pairsLevel);
    net.assertAtRest();
  }

  @Test
  void wideNotesThatAreLostAreSentAgain() {
    start();
    Correspondent alpha = new Correspondent(net, "alpha");
    Correspondent beta = new Correspondent(net, "beta");
    greet(alpha, beta);
    net.tamper = hop -> isWide(hop) ? new Message.Shut(new Address(0)) : hop.message();
    alpha.sendRange("beta", 0, 30);
    net.pass(3_000);
    assertThat(beta.heard).hasSizeLessThan(30);

    net.tamper = Hop::message;
    net.pass(10_000);

    assertThat(beta.heard).isEqualTo(range("alpha", 0, 30));
  }

  @ParameterizedTest
  @ValueSource(strings = {"fund1 fund1", "fund1 fund2", "alpha fund2"})
  void theirSizesAndTimesDoNotShowWhoTalks(String talkers) {
    assertThat(seenByTheCustodian(talkers))
        .anyMatch(line -> line.endsWith("wide"))
        .isEqualTo(seenByTheCustodian("alpha alpha"));
  }

  private List<String> seenByTheCustodian(String talkers) {
    start();
    Correspondent beta = new Correspondent(net, "beta");
    List<Correspondent> all =
        Stream.of("alpha", "fund1", "fund2").map(name -> new Correspondent(net, name)).toList();
    greet(all.getFirst(), beta);
    List.of("fund1", "fund2").forEach(fund -> Cards.exchange(net, fund, "beta"));
    net.pass(3_000);
    Stream.Builder<String> seen = Stream.builder();
    for (int step = 0; step < 200; step++) {
      net.hops.clear();
      for (String talker : talkers.split(" ", -1)) {
        all.stream()
            .filter(one -> one.name.equals(talker))
            .findAny()
            .orElseThrow()
            .send("beta", step);
      }
      net.pass(10);
      for (Hop hop : net.hops) {
        if (hop.from().equals("alpha") && hop.to().equals("cust1")) {
          seen.add(step + " " + hop + (isWide(hop) ? " wide" : ""));
        }
      }
    }
    return seen.build().toList();
  }
}
