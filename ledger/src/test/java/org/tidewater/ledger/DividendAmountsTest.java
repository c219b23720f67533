package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;

/**
 * What the depository can tell of the holdings under one custodian, from the vouchers that are sold
 * for one dividend. The manual quotes the figures that this prints.
 */
class DividendAmountsTest {
  /** Proceeds are from 1,000 to 1,000,000 euros, evenly by size. */
  static final long LEAST_CENTS = 100_000;

  private static final long MOST_CENTS = 100_000_000;
  private static final int HOLDERS = 60;
  private static final long CENTS_A_SHARE = 37;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    "1, 1, 60, 0",
    "2, 1, 0, 12",
    "2, 100, 24, 5",
    "4, 1, 0, 20",
    "15, 1, 0, 17",
    "15, 100, 1, 25"
  })
  void theMoreHoldersShareACustodianTheLessItsParentCanTell(
      int holders, long lot, int mostExact, double leastMedianPercent) {
    int exact = 0;
    List<Double> errors = new ArrayList<>();
    List<Double> ofLargest = new ArrayList<>();
    List<Double> blind = new ArrayList<>();
    long longestMillis = 0;
    for (int round = 0; round < HOLDERS / holders; round++) {
      long[] proceeds = draw(holders, lot);
      List<SaleLinker.Sale> sales = new ArrayList<>();
      int[] owners = pay(proceeds, sales);
      SaleLinker attack =
          new SaleLinker(
              sales,
              holders,
              cents ->
                  cents >= LEAST_CENTS / 2
                      && cents <= MOST_CENTS
                      && cents % (CENTS_A_SHARE * lot) == 0);
      assertThat(attack.likeliestScore)
          .as("the search has come near its best")
          .isGreaterThan(attack.score(owners) - 12);

      exact +=
          (int)
              Arrays.stream(proceeds)
                  .filter(cents -> Arrays.binarySearch(attack.likeliest, cents) >= 0)
                  .count();
      errors.addAll(errors(proceeds, attack.samples));
      ofLargest.add(errors.getLast());
      blind.addAll(errors(proceeds, guessesFromTheSum(proceeds)));
      longestMillis = Math.max(longestMillis, sales.getLast().millis());
    }
    System.out.printf(
        "%d holders in lots of %d: %d of %d exact, median error %.1f%% (%.1f%% for the largest, %.1f%% with no sales seen), sold within %d ms%n",
        holders,
        lot,
        exact,
        HOLDERS,
        median(errors),
        median(ofLargest),
        median(blind),
        longestMillis);
    assertThat(exact).isLessThanOrEqualTo(mostExact);
    assertThat(median(errors)).isGreaterThanOrEqualTo(leastMedianPercent).isLessThan(median(blind));
  }

  private long[] draw(int holders, long lot) {
    long step = CENTS_A_SHARE * lot;
    return random
        .doubles(holders, 0, 3)
        .mapToLong(power -> (long) (LEAST_CENTS * Math.pow(10, power)) / step * step)
        .sorted()
        .toArray();
  }

  /** The depository knows the custodian's sum anyway. */
  private long[][] guessesFromTheSum(long[] proceeds) {
    double sum = Arrays.stream(proceeds).sum();
    return Stream.generate(() -> draw(proceeds.length, 1))
        .filter(guess -> Math.abs(Arrays.stream(guess).sum() / sum - 1) < 0.05)
        .limit(50)
        .toArray(long[][]::new);
  }

  /** It need not say whose each is: the largest is compared with its guess of the largest. */
  private static List<Double> errors(long[] proceeds, long[][] guesses) {
    return IntStream.range(0, proceeds.length)
        .mapToObj(rank -> {
          double guess = median(Stream.of(guesses).map(one -> (double) one[rank]).toList());
          return 100 * Math.abs(guess - proceeds[rank]) / proceeds[rank];
        })
        .toList();
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  /** Adds the sales that the depository sees, and returns who made each. */
  private int[] pay(long[] proceeds, List<SaleLinker.Sale> sales) {
    List<String> rows = new ArrayList<>(List.of("custodian M -", "bank - C", "payer M bank"));
    IntStream.range(0, proceeds.length).forEach(one -> rows.add("h" + one + " custodian bank"));
    TestNetwork net = new TestNetwork(Limits.DEFAULT, rows.toArray(String[]::new));
    net.ledgers
        .keySet()
        .forEach(
            name -> net.apply(name, new Command.SealKey(new Secret(random.nextLong(), 1, 2, 3))));
    long total = Arrays.stream(proceeds).sum();
    net.fund("payer", EURO, total);
    net.apply("payer", new Command.Open(ActionFixture.AGENT));
    net.submit(
        "payer", new Order.Move(MAIN, ActionFixture.AGENT, new Leg(EURO, new Amount(total))));
    IntStream.range(0, proceeds.length)
        .forEach(one -> net.fund("h" + one, SHARE, proceeds[one] / CENTS_A_SHARE));
    long paymentMillis = net.nowMillis + 20_000;
    ActionTerms terms =
        new ActionTerms(
            ActionFixture.ID,
            ActionTerms.Type.DIVIDEND,
            SHARE,
            EURO,
            CENTS_A_SHARE,
            1,
            paymentMillis - 5_000,
            paymentMillis,
            0);
    net.apply("M", new CorporateAction.Announce(terms, new LedgerName("payer")));
    net.pass(19_000);
    net.apply("M", new CorporateAction.Pay(terms.id(), total));

    Map<HashLock, Integer> sellers = new HashMap<>();
    IntStream.Builder owners = IntStream.builder();
    net.tamper =
        hop -> {
          if (hop.message() instanceof Message.Present sale && hop.to().equals("custodian")) {
            sellers.put(sale.hash(), Integer.valueOf(hop.from().substring(1)));
          } else if (hop.message() instanceof Message.Present sale && hop.to().equals("M")) {
            sales.add(
                new SaleLinker.Sale(
                    net.nowMillis - paymentMillis - 1_000, sale.leg().amount().units()));
            owners.add(sellers.get(sale.hash()));
          }
          return hop.message();
        };
    net.pass(40_000);
    IntStream.range(0, proceeds.length)
        .forEach(one -> assertThat(net.balance("h" + one, EURO)).isEqualTo(proceeds[one]));
    return owners.build().toArray();
  }
}
