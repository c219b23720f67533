package org.tidewater.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;

/**
 * A root's attack on the sales of vouchers that came through one child. It knows the code, how many
 * holders there are, the rate and how their sizes are spread. It walks at random among the ways to
 * share out the sales, by how likely each is.
 */
final class SaleLinker {
  /** {@code millis} counts from when the first could have been made. */
  record Sale(long millis, long units) {}

  private static final int STEPS_A_SALE = 6_000;
  private static final int SAMPLES = 200;
  private static final double IMPOSSIBLE = -12;
  private static final int GAP_STEP_MILLIS = 300;
  private static final int MOST_GAP_STEPS = 10;

  private final List<Sale> sales;
  private final int holders;
  private final LongPredicate isPossible;
  private final Random random = new Random(1);

  /** Each is every holder's proceeds, from the least to the most. */
  final long[][] samples = new long[SAMPLES][];

  long[] likeliest;
  double likeliestScore = Double.NEGATIVE_INFINITY;

  SaleLinker(List<Sale> sales, int holders, LongPredicate isPossible) {
    this.sales = sales;
    this.holders = holders;
    this.isPossible = isPossible;
    walk();
  }

  private void walk() {
    int[] owners = random.ints(sales.size(), 0, holders).toArray();
    double[] scores = new double[holders];
    Arrays.setAll(scores, holder -> score(owners, holder));
    int steps = STEPS_A_SALE * sales.size();
    for (int step = 0; step < steps; step++) {
      int at = random.nextInt(owners.length);
      int one = owners[at];
      int other = random.nextInt(holders);
      int[] next = owners.clone();
      // One sale changes hands, or all of two holders' in a stretch.
      int until = random.nextBoolean() ? at + 1 : at + 1 + random.nextInt(owners.length - at);
      for (int place = at; place < until; place++) {
        next[place] = next[place] == one ? other : next[place] == other ? one : next[place];
      }
      int twin = random.nextInt(owners.length);
      if (until == at + 1 && owners[twin] == other) {
        next[twin] = one;
      }
      double ones = score(next, one);
      double others = score(next, other);
      double heat = Math.max(1, 4 - 6.0 * step / steps);
      if (heat * Math.log(random.nextDouble()) < ones + others - scores[one] - scores[other]) {
        System.arraycopy(next, 0, owners, 0, owners.length);
        scores[one] = ones;
        scores[other] = others;
      }
      double score = Arrays.stream(scores).sum();
      if (score > likeliestScore) {
        likeliestScore = score;
        likeliest = sums(owners);
      }
      int fromEnd = steps - 1 - step;
      if (fromEnd < steps / 2 && fromEnd % (steps / 2 / SAMPLES) == 0) {
        samples[fromEnd / (steps / 2 / SAMPLES)] = sums(owners);
      }
    }
  }

  private long[] sums(int[] owners) {
    long[] sums = new long[holders];
    for (int place = 0; place < owners.length; place++) {
      sums[owners[place]] += sales.get(place).units();
    }
    Arrays.sort(sums);
    return sums;
  }

  double score(int[] owners) {
    double sum = 0;
    for (int holder = 0; holder < holders; holder++) {
      sum += score(owners, holder);
    }
    return sum;
  }

  /** The logarithm of how likely it is that one holder made just these sales, at these times. */
  private double score(int[] owners, int holder) {
    double score = 0;
    long sum = 0;
    long lastMillis = 0;
    int count = 0;
    for (int place = 0; place < owners.length; place++) {
      if (owners[place] == holder) {
        Sale sale = sales.get(place);
        long steps = (sale.millis() - lastMillis) / GAP_STEP_MILLIS;
        score -= Math.log(2) * Math.min(steps + 1, MOST_GAP_STEPS) + Math.log(++count);
        score += steps > MOST_GAP_STEPS ? IMPOSSIBLE : 0;
        lastMillis = sale.millis();
        sum += sale.units();
      }
    }
    int fewest = 0;
    for (long rest = sum; rest > 0; rest /= 10) {
      fewest += "0112212233".charAt((int) (rest % 10)) - '0';
      // Either of two like pieces may go first.
      score += rest % 5 == 4 ? Math.log(2) : 0;
    }
    score += IMPOSSIBLE * Math.max(0, count - fewest) + (isPossible.test(sum) ? 0 : IMPOSSIBLE);
    return score - Math.log((double) Math.max(sum, DividendAmountsTest.LEAST_CENTS));
  }
}
