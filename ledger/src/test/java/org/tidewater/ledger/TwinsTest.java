package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Deadline;

/**
 * Three equal trades, one of them with no common id, in every order of arrival. Each order has a
 * quantity of its own, so one network runs all 720 side by side.
 */
class TwinsTest extends NamedDesks {
  /** Longer than a guess and the wait of strangers together. */
  private static final long REST_MILLIS = 13_000;

  private static final List<Twin> TWINS =
      Stream.of(null, "A", "B")
          .flatMap(id -> Stream.of(new Twin(true, id), new Twin(false, id)))
          .toList();

  private record Twin(boolean sells, String id) {
    boolean isKinOf(Twin other) {
      return sells != other.sells && Objects.equals(id, other.id);
    }

    boolean fits(Twin other) {
      return sells != other.sells && (id == null || other.id == null || id.equals(other.id));
    }
  }

  /** What befalls each instruction as it arrives. None may change who matches whom. */
  enum Detour {
    NONE,
    HELD,
    AMENDED,
    CANCELLED_AND_SENT_ANEW
  }

  @ParameterizedTest
  @EnumSource
  void withinAFewSecondsEachFindsItsOwnKind(Detour detour) {
    run(ordersOf(TWINS), _ -> 900, detour, _ -> naivePairs(TWINS));
  }

  @ParameterizedTest
  @EnumSource
  void farApartTheyMatchAsANaiveMatcherWould(Detour detour) {
    run(ordersOf(TWINS), _ -> REST_MILLIS, detour, TwinsTest::naivePairs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void afterOneDesksWholeDayEachFindsItsOwnKindAtAnyPace(int seed) {
    Random random = new Random(seed);
    run(
        ordersOf(TWINS).stream()
            .filter(order -> order.stream().limit(3).map(Twin::sells).distinct().count() == 1)
            .toList(),
        _ -> random.nextInt(random.nextBoolean() ? 1_000 : 9_000),
        Detour.values()[seed % 4],
        _ -> naivePairs(TWINS));
  }

  /** No ledger can know that a namesake is yet to come, so some cross. Their other sides do too. */
  @Test
  void theNaiveMatcherLeavesNobodyOver() {
    assertThat(ordersOf(TWINS)).allSatisfy(order -> assertThat(naivePairs(order)).hasSize(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void atAnyPaceNobodyIsLeftOver(int seed) {
    Random random = new Random(seed);
    assertThat(play(ordersOf(TWINS), _ -> random.nextInt(9_000), Detour.values()[seed % 4]))
        .allSatisfy(pairs -> assertThat(pairs).hasSize(3).allMatch(pair -> pair.size() == 2));
  }

  /**
   * It sees both desks at once, and gives each newcomer its own kind, or else the oldest fit. Last,
   * two whose namesakes have gone to others take each other.
   */
  private static Set<Set<Twin>> naivePairs(List<Twin> order) {
    List<Twin> open = new ArrayList<>();
    Set<Set<Twin>> pairs = new HashSet<>();
    for (Twin next : order) {
      Predicate<Twin> isOrphan =
          twin -> pairs.stream().flatMap(Set::stream).anyMatch(twin::isKinOf);
      Stream.<Predicate<Twin>>of(
              next::isKinOf,
              next::fits,
              other -> other.sells != next.sells && isOrphan.test(other) && isOrphan.test(next))
          .flatMap(rule -> open.stream().filter(rule))
          .findFirst()
          .ifPresentOrElse(
              partner -> {
                open.remove(partner);
                pairs.add(Set.of(next, partner));
              },
              () -> open.add(next));
    }
    return pairs;
  }

  private void run(
      List<List<Twin>> orders,
      IntToLongFunction gapMillis,
      Detour detour,
      Function<List<Twin>, Set<Set<Twin>>> expected) {
    List<Set<Set<Twin>>> pairs = play(orders, gapMillis, detour);
    for (int number = 0; number < orders.size(); number++) {
      assertThat(pairs.get(number))
          .as("%s", orders.get(number))
          .isEqualTo(expected.apply(orders.get(number)));
    }
  }

  private List<Set<Set<Twin>>> play(
      List<List<Twin>> orders, IntToLongFunction gapMillis, Detour detour) {
    net.fund("alpha", TestNetwork.SHARE, 1_000_000);
    List<Map<Twin, Handle>> sent =
        orders.stream().<Map<Twin, Handle>>map(_ -> new HashMap<>()).toList();
    for (int step = 0; step < TWINS.size(); step++) {
      for (int number = 0; number < orders.size(); number++) {
        Twin twin = orders.get(number).get(step);
        sent.get(number).put(twin, send(twin, number, detour));
      }
      List.of("alpha", "beta").forEach(net::restoreTwin);
      net.pass(gapMillis.applyAsLong(step));
    }
    net.pass(REST_MILLIS);

    return sent.stream().map(TwinsTest::pairsOf).toList();
  }

  private Handle send(Twin twin, int number, Detour detour) {
    Draft draft = (twin.sells() ? sale() : purchase()).shares(1L + number).cents(1);
    draft.id = twin.id() == null ? null : twin.id() + number;
    draft.until = new Deadline(deadline.epochMillis() + 600_000);
    draft.held = detour == Detour.HELD;
    Handle first = draft.send();
    if (detour == Detour.AMENDED) {
      draft.amend(first, 1);
    } else if (detour == Detour.CANCELLED_AND_SENT_ANEW && first.status() != Status.LOCKED) {
      first.cancel();
      return draft.send();
    }
    return first;
  }

  private static Set<Set<Twin>> pairsOf(Map<Twin, Handle> sent) {
    return Set.copyOf(
        sent.keySet().stream()
            .filter(twin -> isMatched(sent.get(twin)))
            .collect(Collectors.groupingBy(twin -> sent.get(twin).now().hash(), Collectors.toSet()))
            .values());
  }

  private static List<List<Twin>> ordersOf(List<Twin> twins) {
    if (twins.isEmpty()) {
      return List.of(List.of());
    }
    return twins.stream()
        .flatMap(first ->
            ordersOf(twins.stream().filter(other -> !other.equals(first)).toList()).stream()
                .map(rest -> Stream.concat(Stream.of(first), rest.stream()).toList()))
        .toList();
  }
}
