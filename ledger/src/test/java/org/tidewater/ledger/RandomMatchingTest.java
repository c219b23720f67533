package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.HashLock;

/** Two desks do anything at any moment, over links that deliver when they please. */
class RandomMatchingTest extends NamedDesks {
  private final List<Handle> all = new ArrayList<>();
  private Random random;
  private int amendments;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("desks", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bothLedgersAgreeOnEveryTrade(int seed) {
    random = new Random(seed);
    Set<Handle> matched = new LinkedHashSet<>();
    for (int step = 0; step < 300; step++) {
      act();
      assertThat(matched).as("a match is never undone").allMatch(NamedDesks::isMatched);
      all.stream().filter(NamedDesks::isMatched).forEach(matched::add);
    }
    all.forEach(one -> hold(one, false));
    net.pass(25_000);

    assertNoneThatFitAreLeft(true);
    cancelNamesakes();

    assertThat(trades("alpha")).isEqualTo(trades("beta")).isNotEmpty();
    assertThat(all).filteredOn(NamedDesks::isMatched).allMatch(one -> one.status().isFinal());
    assertThat(allegements("beta"))
        .extracting(Allegement::terms)
        .containsExactlyInAnyOrderElementsOf(unmatched("alpha"));
    assertThat(allegements("alpha"))
        .extracting(Allegement::terms)
        .containsExactlyInAnyOrderElementsOf(unmatched("beta"));
    assertNoneThatFitAreLeft(false);
    assertThat(net.balance("alpha", EURO))
        .isEqualTo(
            at("alpha")
                .filter(one -> one.status() == Status.SETTLED)
                .mapToLong(one -> one.match().agreed().cashUnits())
                .sum());
    assertNothingIsLeft();
  }

  private void assertNoneThatFitAreLeft(boolean namesakesCount) {
    for (MatchTerms sale : unmatched("alpha")) {
      assertThat(unmatched("beta"))
          .as("none that fit are left")
          .noneMatch(purchase ->
              purchase.securities().equals(sale.securities())
                  && Math.abs(purchase.cashUnits() - sale.cashUnits()) <= 200
                  && (purchase.commonId() == sale.commonId()
                      || (purchase.commonId() == 0
                          && !(namesakesCount && hasNamesake(sale, "beta")))
                      || (sale.commonId() == 0
                          && !(namesakesCount && hasNamesake(purchase, "alpha")))));
    }
  }

  /** One side of each mismatch under a common id, so that no stranger has to wait any more. */
  private void cancelNamesakes() {
    for (Handle one : all) {
      MatchTerms terms = MatchTerms.of((Order.Settle) one.now().order());
      if (!isMatched(one)
          && terms.commonId() != 0
          && hasNamesake(terms, one.ledger.equals("alpha") ? "beta" : "alpha")) {
        one.cancel();
      }
    }
    net.pass(7_000);
  }

  private Stream<Instruction> at(String ledger) {
    return all.stream().filter(one -> one.ledger.equals(ledger)).map(Handle::now);
  }

  private Map<HashLock, List<Object>> trades(String ledger) {
    return at(ledger)
        .filter(one -> !one.isUnmatched())
        .collect(
            Collectors.toMap(
                Instruction::hash, one -> List.of(one.status(), one.match().agreed())));
  }

  private List<MatchTerms> unmatched(String ledger) {
    return at(ledger)
        .filter(one -> one.isUnmatched() && !one.status().isFinal())
        .map(one -> MatchTerms.of((Order.Settle) one.order()))
        .toList();
  }

  private boolean hasNamesake(MatchTerms terms, String ledger) {
    return unmatched(ledger).stream().anyMatch(one -> one.commonId() == terms.commonId());
  }

  private void act() {
    Handle some =
        all.isEmpty() ? null : all.get(all.size() - 1 - random.nextInt(Math.min(6, all.size())));
    switch (some == null ? 0 : random.nextInt(20)) {
      case 0, 1, 2 -> all.add(draft(random.nextBoolean()).send());
      case 3 -> some.cancel();
      case 4 -> hold(some, random.nextBoolean());
      case 5 -> draft(some.ledger.equals("alpha")).amend(some, ++amendments);
      case 6 -> net.restoreTwin(some.ledger);
      case 7, 8, 9 -> net.tickAt(net.nowMillis + random.nextInt(300));
      case 10 -> net.run();
      default ->
          net.ledgers.forEach((name, ledger) ->
              ledger
                  .links()
                  .all()
                  .forEach(link -> {
                    for (int left = random.nextInt(6); left > 0; left--) {
                      net.step(name, link.neighbour().value());
                    }
                  }));
    }
  }

  private Draft draft(boolean sells) {
    Draft draft = (sells ? sale() : purchase()).shares(1L + random.nextInt(2));
    draft.held = random.nextInt(4) == 0;
    draft.priority = random.nextInt(2);
    return draft
        .cents(List.of(0, 10_000, 10_000, 10_000, 10_150, 10_300).get(random.nextInt(6)))
        .id(random.nextInt(4) == 0 ? null : "X" + (all.size() / 4));
  }
}
