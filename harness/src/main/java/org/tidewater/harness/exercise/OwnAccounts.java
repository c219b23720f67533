package org.tidewater.harness.exercise;

import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One ledger's own accounts. Every name holds its marker, a word that appears nowhere else. */
record OwnAccounts(String marker) {
  static OwnAccounts draw(RandomGenerator random) {
    return new OwnAccounts("marker" + HexFormat.of().toHexDigits(random.nextLong()));
  }

  /** Funded beyond anything that a run asks of them. */
  List<String> ample() {
    return Stream.of(
            "growth/emea/momentum/long", "growth/emea/momentum/hedge", "growth/apac", "income")
        .map(this::path)
        .toList();
  }

  /** Often short. */
  String thin() {
    return path("thin");
  }

  /** Holds assets that only one deal at a time touches. */
  String witness() {
    return path("witness");
  }

  List<String> leaves() {
    return Stream.concat(ample().stream(), Stream.of(thin(), witness())).toList();
  }

  List<String> groups() {
    return List.of(marker, path("growth"), path("growth/emea"));
  }

  private String path(String below) {
    return marker + "/" + below;
  }
}
