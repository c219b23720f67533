package org.tidewater.rigs.scenario.timing;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater scenario timing-leak}. */
@Command(
    name = "timing-leak",
    description = "Tries to tell which credit funded a short trade, on ledgers in virtual time.")
public final class TimingLeak extends Subcommand {
  private static final double MOST_ADVANTAGE = 0.25;

  /** The control must reach this, or the attacker would be too weak to show anything. */
  private static final double LEAST_UNDEFENDED = 0.95;

  @Option(names = "--seed", description = "Default: a fresh one.")
  private long seed = new SplittableRandom().nextLong(1_000_000);

  @Option(
      names = "--rounds",
      description =
          "Rounds of 200 desks for each attack. With few, chance alone gives an advantage."
              + " Default: ${DEFAULT-VALUE}.")
  private int rounds = 20;

  @Override
  public Integer call() {
    requireWithin("--rounds", rounds, 1, 200);
    out()
        .printf(
            "Seed %d, %d rounds of %d desks. Advantage is hits less false alarms.%n"
                + "%-28s %-10s %11s %9s %5s %8s %9s %6s %11s%n",
            seed,
            rounds,
            Round.DESKS,
            "attack",
            "tree",
            "last credit",
            "every lag",
            "rule",
            "delayed",
            "last note",
            "named",
            "median lag");
    List<String> failures = new ArrayList<>();
    double worst = 0;
    for (Attack attack : Attack.values()) {
      for (Tree tree : attack.trees()) {
        List<Sighting> sightings = play(attack, tree);
        Score score = Score.of(sightings);
        print(attack, tree, score);
        if (!holds(attack, tree, score, sightings.size())) {
          failures.add(attack.title + " (" + name(tree) + ")");
        }
        worst = Math.max(worst, judged(attack, tree, score));
      }
    }
    out()
        .println(
            failures.isEmpty()
                ? String.format(
                    Locale.ROOT,
                    "PASSED: the best advantage, known limits aside, is %.2f, and may be %.2f",
                    worst,
                    MOST_ADVANTAGE)
                : "FAILED: " + String.join("; ", failures));
    return failures.isEmpty() ? 0 : 1;
  }

  private List<Sighting> play(Attack attack, Tree tree) {
    return new SplittableRandom(tree == Tree.CASH ? ~seed : seed)
        .longs(rounds)
        .parallel()
        .mapToObj(each -> new Round(attack, tree, each).play())
        .flatMap(List::stream)
        .toList();
  }

  /** A defence that stopped trades from going ahead would hide them too, so all must be seen. */
  private boolean holds(Attack attack, Tree tree, Score score, int seen) {
    boolean whole = seen == rounds * Round.DESKS;
    return switch (attack.verdict(tree)) {
      case MUST_SUCCEED -> whole && score.lastCredit() >= LEAST_UNDEFENDED;
      case MUST_FAIL, FAILS_BUT_BY_NOTES -> whole && judged(attack, tree, score) <= MOST_ADVANTAGE;
      case KNOWN_LIMIT -> true;
    };
  }

  /** The best advantage that is neither a control's nor a known limit. */
  private static double judged(Attack attack, Tree tree, Score score) {
    return switch (attack.verdict(tree)) {
      case MUST_FAIL -> score.best(attack);
      case FAILS_BUT_BY_NOTES -> score.bestByCredits();
      case MUST_SUCCEED, KNOWN_LIMIT -> 0;
    };
  }

  private void print(Attack attack, Tree tree, Score score) {
    out()
        .printf(
            Locale.ROOT,
            "%-28s %-10s %11.2f %9.2f %5.2f %8.2f %9.2f %5.0f%% %9.2f s%s%n",
            attack.title,
            name(tree),
            score.lastCredit(),
            score.everyLag(),
            score.rule(),
            score.delayed(),
            score.lastNote(),
            100 * score.named(),
            score.medianLagMillis() / 1e3,
            remark(attack, tree));
    out().flush();
  }

  private static String remark(Attack attack, Tree tree) {
    if (attack.showsLateness()) {
      return "  known limit: the last note shows lateness";
    }
    return switch (attack.verdict(tree)) {
      case KNOWN_LIMIT -> "  known limit";
      case FAILS_BUT_BY_NOTES -> "  known limit: the last note shows which side was late";
      case MUST_SUCCEED, MUST_FAIL -> "";
    };
  }

  private static String name(Tree tree) {
    return tree.name().toLowerCase(Locale.ROOT);
  }
}
