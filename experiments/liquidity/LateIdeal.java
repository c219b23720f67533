import module java.base;
import org.tidewater.harness.generate.*;
import org.tidewater.harness.audit.*;
import org.tidewater.harness.workload.*;

/**
 * Scores the ideal settler against itself, when each buyer's instruction reaches it a little late.
 * The spread is what any settler inherits from the workload, whatever its policy.
 *
 * <p>Arguments: a workload, its length in seconds, the number of seeds, and greatest delays in ms.
 */
public final class LateIdeal {
  private static double percentOfOwnCount(Workload workload, int mostMillis) {
    Random random = new Random(1);
    List<Trade> late =
        workload.trades().stream()
            .map(t -> t.hasBuyer() ? delay(t, random.nextInt(mostMillis + 1)) : t)
            .toList();
    Ideal delayed =
        IdealSettler.settle(new Workload(workload.topology(), workload.holdings(), late));
    return 100.0 * delayed.count() / IdealSettler.settle(workload).count();
  }

  private static Trade delay(Trade t, int millis) {
    return new Trade(
        t.id(), t.sellerAtMillis(), t.buyerAtMillis() + millis, t.seller(), t.buyer(),
        t.isin(), t.quantity(), t.currency(), t.amount(), t.deadlineMillis());
  }

  public static void main(String[] args) {
    Recipe recipe = Recipe.named(args[0]);
    Load load = new Load(recipe.defaultLoad().rate(), Integer.parseInt(args[1]));
    System.out.println("delay ms  worst %  mean %  deviation  seeds under 99%");
    for (String delay : List.of(args).subList(3, args.length)) {
      double[] shares =
          LongStream.rangeClosed(1, Long.parseLong(args[2]))
              .parallel()
              .mapToDouble(
                  seed -> percentOfOwnCount(recipe.generate(seed, load), Integer.parseInt(delay)))
              .sorted()
              .toArray();
      double mean = Arrays.stream(shares).average().orElseThrow();
      double variance = Arrays.stream(shares).map(x -> Math.pow(x - mean, 2)).average().orElseThrow();
      System.out.printf(
          "%8s %8.2f %7.2f %10.2f %16d%n",
          delay, shares[0], mean, Math.sqrt(variance),
          Arrays.stream(shares).filter(share -> share < 99).count());
    }
  }
}
