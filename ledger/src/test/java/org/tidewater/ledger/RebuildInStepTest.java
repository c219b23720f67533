package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;

/** Testimony comes in pages of four, and a hub or a root books it as it comes. */
class RebuildInStepTest extends RebuildFixture {
  private final Map<LedgerName, Deposition> depositions = new HashMap<>();
  private final List<String> silent = new ArrayList<>();
  private final List<String> onAnOldRelease = new ArrayList<>();

  /** What the witnesses' leaders were first asked, if a new one is to say it all again. */
  private final Map<LedgerName, Testimony.Request> firstRequests = new HashMap<>();

  /** It has room for 100 settlements of a silent child. */
  RebuildInStepTest() {
    super(TestNetwork.standard(TestNetwork.limits(400, 400, 1_000, 1_000)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "bank1", "M", "C"})
  void whatARebuildKeepsDoesNotGrowWithWhatWasLost(String lost) {
    List<Long> mostBytes = new ArrayList<>();
    for (int rounds : List.of(10, 40)) {
      work(rounds);
      List<String> books = postingsOf(lost);
      begin(lost);
      long before = storedEvidenceOf(lost);
      List<Long> bytes = new ArrayList<>();
      finish(lost, _ -> bytes.add(storedEvidenceOf(lost) - before));
      mostBytes.add(bytes.stream().max(Long::compare).orElseThrow());

      assertRebuilt(lost, books);
      goOn(lost);
    }

    assertThat(mostBytes.getLast()).isLessThan(mostBytes.getFirst() * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "M", "C"})
  void witnessesThatStartAgainHaveNothingBookedTwice(String lost) {
    work(10);
    List<String> books = postingsOf(lost);
    begin(lost);
    finish(
        lost,
        pages -> {
          net.restoreTwin(lost);
          if (pages == 7 || pages == 20) {
            depositions.clear();
          }
        });

    assertRebuilt(lost, books);
  }

  @ParameterizedTest
  @ValueSource(strings = {"M", "alpha"})
  void aWitnessOnAnOldReleaseIsHeardOutFirst(String witness) {
    onAnOldRelease.add(witness);
    work(10);
    List<String> books = postingsOf("cust1");
    begin("cust1");
    finish("cust1", _ -> {});

    assertRebuilt("cust1", books);
  }

  @Test
  void aHubGoesOnWithoutOnlyTheChildThatIsSilent() {
    work(10);
    List<String> books = postingsOf("cust1");
    silent.add("gamma");
    begin("cust1");
    hearAll("cust1", _ -> {});
    assertThat(rebuildOf("cust1").absent()).containsExactly(new LedgerName("gamma"));

    net.apply("cust1", new Rebuilding.GoOn());
    finish("cust1", _ -> {});
    assertThat(rebuildOf("cust1").absent()).containsExactly(new LedgerName("gamma"));
    silent.clear();
    finish("cust1", _ -> {});

    assertRebuilt("cust1", books);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butWaitsOnceThatChildsSettlementsFillTheirRoom(boolean isExcused) {
    work(60);
    List<String> books = postingsOf("cust1");
    silent.add("gamma");
    begin("cust1");
    hearAll("cust1", _ -> {});
    net.apply("cust1", new Rebuilding.GoOn());
    hearAll("cust1", _ -> {});
    assertThat(rebuildOf("cust1").isRebuilding()).isTrue();
    assertThat(rebuildOf("cust1").absent()).containsExactly(new LedgerName("gamma"));

    if (isExcused) {
      net.apply("cust1", new Command.Excused(new LedgerName("gamma")));
      finish("cust1", _ -> {});
    }
    silent.clear();
    finish("cust1", _ -> {});

    assertRebuilt("cust1", books);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "C"})
  void booksFromTheMiddleOfARebuildAreRebuiltInTurn(String lost) {
    work(10);
    List<String> books = postingsOf(lost);
    begin(lost);
    hearAll(
        lost,
        _ -> {
          // Once one witness has said all, and others have not.
          if (silent.isEmpty()
              && !net.ledgers.get(lost).config().neighbours().stream()
                  .allMatch(rebuildOf(lost)::isAbsent)) {
            assertThat(rebuildOf(lost).absent()).isNotEmpty();
            backups.put(lost, net.ledgers.get(lost).snapshot());
            silent.addAll(net.ledgers.keySet());
          }
        });
    silent.clear();
    net.pass(1_000);
    net.goBack(lost, backups.get(lost));
    net.withTwin(lost).forEach(copy -> copy.recovery().markFromBackup(List.of(), null));
    net.apply(lost, new Command.Restored());
    net.apply(lost, new Rebuilding.Begin(net.nowMillis, List.of()));
    depositions.clear();
    firstRequests.clear();
    finish(lost, _ -> {});

    assertRebuilt(lost, books);
  }

  /** It then passes on, with no position, what this root has booked and forgotten. */
  @ParameterizedTest
  @ValueSource(strings = {"bank1", "M"})
  void aWitnessThatIsLostInTurnHasNothingBookedTwice(String witness) {
    work(10);
    List<String> books = postingsOf("C");
    begin("C");
    hearAll(
        "C",
        pages -> {
          if (pages == 16) {
            silent.addAll(net.ledgers.keySet());
          }
        });
    assertThat(postingsOf("C")).hasSizeBetween(books.size() / 4, books.size() - 1);

    net.pass(1_000);
    begin(witness);
    askAgain(List.of(witness, "C"));

    // A child that is lost has forgotten the order of its link.
    assertThat(withoutBalances(postingsOf("C")))
        .containsExactlyInAnyOrderElementsOf(withoutBalances(books));
    assertThat(List.of("C", witness))
        .allSatisfy(one -> assertThat(net.health(one).alarms()).containsOnlyKeys(Alarm.REBUILT));
  }

  private static List<String> withoutBalances(List<String> postings) {
    return postings.stream().map(one -> one.substring(0, one.lastIndexOf(' '))).toList();
  }

  /** Its claims are booked in the order of the desk, and not of the link. */
  @Test
  void aWitnessWhoseJournalIsOutOfOrderClaimsNoPositionTooSoon() {
    List<TestNetwork.Handle> payments =
        IntStream.range(0, 40).mapToObj(_ -> trade("gamma", 1, 1)).toList();
    net.acknowledgeAll();
    rebuild("gamma");
    payments.reversed().forEach(payment -> assertSettled(claim(payment)));
    net.pass(1_000);
    List<String> books = postingsOf("bank1");

    begin("bank1");
    finish("bank1", _ -> {});

    assertRebuilt("bank1", books);
  }

  /** Trades and payments under one hub and between two, after which all have what they had. */
  private void work(int rounds) {
    backups.clear();
    net.acknowledgeAll();
    net.ledgers.forEach((name, ledger) -> backups.put(name, ledger.snapshot()));
    for (int round = 0; round < rounds; round++) {
      for (String buyer : List.of("beta", "gamma")) {
        trade(buyer, 2, 50);
        pay("alpha", buyer);
        TestNetwork.Handle receipt = net.expect("alpha", SHARE, 2);
        net.run();
        net.buy(buyer, receipt);
        net.acknowledgeAll();
      }
    }
  }

  private void finish(String lost, IntConsumer afterEachPage) {
    hearAll(lost, afterEachPage);
    assertThat(net.ledgers.get(lost).recovery().isServing()).isTrue();
    net.pass(1_000);
  }

  private void hearAll(String lost, IntConsumer afterEachPage) {
    for (int pages = 0, before = -1; pages > before; ) {
      before = pages;
      for (LedgerName witness : rebuildOf(lost).absent()) {
        if (!silent.contains(witness.value())) {
          hearAPage(lost, witness);
          afterEachPage.accept(++pages);
          workOn(lost);
        }
      }
    }
  }

  private void hearAPage(String lost, LedgerName witness) {
    LedgerName asker = new LedgerName(lost);
    Testimony.Request request = rebuildOf(lost).requestTo(witness);
    Testimony.Request first =
        firstRequests.merge(witness, request, (old, now) -> old.id() == now.id() ? old : now);
    Deposition deposition =
        depositions.computeIfAbsent(
            witness,
            _ -> {
              net.apply(witness.value(), new Rebuilding.Cut(asker, first));
              net.run();
              Ledger books = net.ledgers.get(witness.value());
              return books.rebuild().answer(asker, first, books::postings);
            });
    deposition.startSmall();
    deposition.read();
    Testimony page =
        deposition.nextPage().atLevel(onAnOldRelease.contains(witness.value()) ? 2 : 3);
    net.apply(lost, new Rebuilding.Heard(witness, request.id(), page));
    if (page.end() != null) {
      depositions.remove(witness);
    }
  }

  private void assertRebuilt(String lost, List<String> books) {
    assertThat(net.ledgers.get(lost).recovery().isServing()).isTrue();
    assertThat(net.health(lost).alarms()).containsOnlyKeys(Alarm.REBUILT);
    assertThat(postingsOf(lost)).containsExactlyInAnyOrderElementsOf(books);
    net.restoreTwin(lost);
  }

  /** With the balance after each, which holds only if each omnibus has them in their order. */
  private List<String> postingsOf(String ledger) {
    Postings postings = net.ledgers.get(ledger).postings();
    List<String> found = new ArrayList<>();
    for (var lines = new JournalLines(postings.tape(), postings.checkpoints().getFirst());
        lines.hasNext(); ) {
      if (lines.next() instanceof JournalLine.Posting one && one.cause().proof() != null) {
        found.add(
            "%s %s %d %d"
                .formatted(one.account(), one.cause().proof().hash(), one.amount(), one.balance()));
      }
    }
    return found;
  }

  private long storedEvidenceOf(String ledger) {
    return rebuildOf(ledger).sections().stream()
        .mapToLong(section -> {
          ByteWriter out = new ByteWriter();
          section.freezer().get().writeTo(out);
          return out.size();
        })
        .sum();
  }

  private Rebuild rebuildOf(String ledger) {
    return net.ledgers.get(ledger).rebuild();
  }
}
