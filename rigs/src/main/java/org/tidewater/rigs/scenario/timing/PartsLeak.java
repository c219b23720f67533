package org.tidewater.rigs.scenario.timing;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater scenario parts-leak}. */
@Command(
    name = "parts-leak",
    description = "Measures what a trade in parts shows of an account, on ledgers in virtual time.")
public final class PartsLeak extends Subcommand {
  private static final double MOST_ADVANTAGE = 0.25;
  private static final double LEAST_UNDEFENDED = 0.9;

  @Option(names = "--seed", description = "Default: a fresh one.")
  private long seed = new SplittableRandom().nextLong(1_000_000);

  @Option(
      names = "--rounds",
      description = "Rounds of 200 desks for each row. Default: ${DEFAULT-VALUE}.")
  private int rounds = 20;

  @Override
  public Integer call() {
    requireWithin("--rounds", rounds, 1, 200);
    out()
        .printf(
            "Seed %d, %d rounds of %d desks. The attacker is the firm's parent.%n"
                + "error: in a short account's balance, as a share of its trade.%n"
                + "advantage: in telling which credits went to a short account.%n"
                + "%5s  %-5s %-10s %12s %11s %9s%n",
            seed,
            rounds,
            PartsRound.DESKS,
            "parts",
            "pause",
            "tree",
            "median error",
            "worst error",
            "advantage");
    boolean holds = true;
    for (Tree tree : Tree.values()) {
      for (int parts : List.of(1, 4, PartRule.MOST_PARTS)) {
        holds &= play(parts, PausePolicy.FULL, tree) <= MOST_ADVANTAGE;
      }
      holds &= play(PartRule.MOST_PARTS, PausePolicy.OFF, tree) >= LEAST_UNDEFENDED;
    }
    out()
        .println(
            holds
                ? "PASSED: parts show a balance to within one part, and the pause hides the credit"
                : "FAILED: see the advantages");
    return holds ? 0 : 1;
  }

  /** Prints one row, and returns its advantage. The attacker guesses the middle of what is left. */
  private double play(int parts, PausePolicy pause, Tree tree) {
    List<PartsRound.Desk> desks =
        new SplittableRandom(seed)
            .longs(rounds)
            .parallel()
            .mapToObj(each -> new PartsRound(parts, pause, tree, each).play())
            .flatMap(List::stream)
            .toList();
    double[] errors =
        desks.stream()
            .filter(PartsRound.Desk::wasShort)
            .mapToDouble(desk -> Math.abs(desk.seen() + 0.5 / parts - desk.balance()))
            .sorted()
            .toArray();
    double advantage =
        Score.of(desks.stream().map(one -> Sighting.of(one.echoMillis(), one.wasShort())).toList())
            .bestByCredits();
    out()
        .printf(
            Locale.ROOT,
            "%5d  %-5s %-10s %11.1f%% %10.1f%% %9.2f%n",
            parts,
            pause.name().toLowerCase(Locale.ROOT),
            tree.name().toLowerCase(Locale.ROOT),
            100 * errors[errors.length / 2],
            100 * errors[errors.length - 1],
            advantage);
    out().flush();
    return advantage;
  }
}
