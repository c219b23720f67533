package org.tidewater.rigs.scenario;

import java.util.List;

/**
 * One way to read too much. Each connection asks again as soon as it has an answer, or a refusal.
 *
 * @param paths taken in turn, with the blanks that {@link NoisyClients} fills in
 */
record Noise(String name, int connections, List<String> paths) {
  static final String STREAM = "events/stream?after=0&client={client}";
  static final String EXPORT = "audit";

  private static final String PAGE = "balances?levels=5&limit=10000";

  static final List<Noise> ALL =
      List.of(
          of("16-streams", 16, STREAM),
          of("133-streams", 133, STREAM),
          of("balance-pages", 64, PAGE, PAGE + "&consistency=as_it_stands"),
          of("balance-trees", 64, "balances/tree?limit=10000"),
          of("listings", 64, "instructions?limit=10000", "locks?limit=10000", "status"),
          of(
              "whole-listings",
              64,
              "balances?levels=5&all=true",
              "instructions?all=true",
              "holdings"),
          of("statements", 32, "statement", "statement?format=csv", EXPORT),
          of("event-pages", 64, "events?limit=10000&client={client}", "advices?client={client}"),
          of(
              "old-references",
              64,
              "instructions/{reference}?client={client}",
              "instructions/{reference}/senders"));

  private static Noise of(String name, int connections, String... paths) {
    return new Noise(name, connections, List.of(paths));
  }
}
