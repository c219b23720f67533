package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.topology.Member;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.port.HostId;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/** Draws a network: its two trees, the placement of its replicas and the size of its logs. */
final class RandomNetworks {
  private final Dice dice;
  private final TopologyBuilder sketch = new TopologyBuilder();
  private final Map<String, Integer> depths = new HashMap<>();
  private final List<String> custodians = new ArrayList<>(List.of(TopologyBuilder.DEPOSITORY));
  private final List<String> banks = new ArrayList<>(List.of(TopologyBuilder.CENTRAL_BANK));
  private final List<String> institutions = new ArrayList<>();

  /** Whether each ledger goes under the last one, which gives the longest routes. */
  private final boolean deep;

  private RandomNetworks(Dice dice) {
    this.dice = dice;
    this.deep = dice.percent(Draw.DEEP, 20);
  }

  static Layout draw(Dice dice) {
    RandomNetworks shapes = new RandomNetworks(dice);
    shapes.drawTrees();
    return shapes.place(Layout.of(shapes.sketch)).with(shapes.tuning());
  }

  /** No two ledgers share a machine. */
  static Layout drawUnpacked(Dice dice) {
    RandomNetworks shapes = new RandomNetworks(dice);
    shapes.drawTrees();
    return Layout.of(shapes.sketch).with(shapes.tuning());
  }

  /** The same, with two more institutions just under the depository. */
  static Layout drawWithPayingLedger(Dice dice) {
    RandomNetworks shapes = new RandomNetworks(dice);
    shapes.drawTrees();
    for (LedgerName payer : Registrars.PAYERS) {
      shapes.sketch.institution(
          payer.value(),
          TopologyBuilder.DEPOSITORY,
          shapes.parent(shapes.banks, Ladder.MAX_ROUTE - 1));
    }
    return Layout.of(shapes.sketch).with(shapes.tuning());
  }

  /** So small that ledgers shed load all the time. */
  static Limits tightLimits(Dice dice) {
    Limits usual = Limits.DEFAULT;
    return new Limits(
        usual.accounts(),
        usual.openInstructions(),
        usual.keptInstructions(),
        usual.keepMillis(),
        dice.between(16, 64),
        dice.between(4, 32),
        dice.between(32, 128),
        dice.between(2, 16),
        usual.postingsMillis(),
        usual.pageBytes(),
        Limits.NO_MEMORY_LIMIT);
  }

  /** Pages so small, and often a keeping time so short, that a run seals and deletes many. */
  static Limits withSmallHistory(Limits limits, Dice dice) {
    return limits.withHistory(
        dice.pick(List.of(500L, 4_000L, limits.postingsMillis())), 256 << dice.between(0, 2));
  }

  /** In half of all networks, about a third of the ledgers join after their parents are running. */
  static Layout withLatecomers(Layout layout, Dice dice) {
    int percent = dice.pick(List.of(0, 33));
    return layout.joiningLate(
        layout.topology().members().stream()
            .filter(member -> !member.kind().isRoot() && dice.percent(percent))
            .map(Member::name)
            .toList());
  }

  private void drawTrees() {
    for (int left = count(1, deep ? 4 : 3); left > 0; left--) {
      String parent = parent(custodians, Ladder.MAX_ROUTE - 2);
      sketch.custodian(add("custodian", custodians, depth(parent)), parent);
    }
    for (int left = count(1, deep ? 4 : 2); left > 0; left--) {
      String parent = parent(banks, Ladder.MAX_ROUTE - 2);
      sketch.bank(add("cashbank", banks, depth(parent)), parent);
    }
    for (int left = count(2, 3); left > 0; left--) {
      String custodian = parent(custodians, Ladder.MAX_ROUTE - 1);
      String bank = parent(banks, Ladder.MAX_ROUTE - 1);
      int depth = Math.max(depth(custodian), depth(bank));
      sketch.institution(add("investor", institutions, depth), custodian, bank);
    }
    for (int left = count(0, 3); left > 0; left--) {
      if (institutions.stream().anyMatch(name -> depth(name) < Ladder.MAX_ROUTE)) {
        String parent = parent(institutions, Ladder.MAX_ROUTE - 1);
        sketch.fund(add("subfund", institutions, depth(parent)), parent);
      }
    }
  }

  private int count(int least, int most) {
    return dice.unless(Draw.SMALL, least, dice.between(least, most));
  }

  private String parent(List<String> candidates, int deepest) {
    List<String> able = candidates.stream().filter(name -> depth(name) <= deepest).toList();
    return dice.percent(deep ? 85 : 20) ? able.getLast() : dice.pick(able);
  }

  private String add(String kind, List<String> ofKind, int parentDepth) {
    // No flipped bit may turn one name into another, which would look like a leak.
    String name = kind + "-" + Character.toString('a' + depths.size()).repeat(3);
    depths.put(name, parentDepth + 1);
    ofKind.add(name);
    return name;
  }

  private int depth(String name) {
    return depths.getOrDefault(name, 1);
  }

  private Layout place(Layout unpacked) {
    int fivePercent = dice.unless(Draw.SMALL, 0, dice.pick(List.of(0, 0, 0, 0, 30, 30, 100)));
    List<HostId> pool =
        dice.percent(Draw.SHARED_MACHINES, 30)
            ? Layout.hostsCalled("rig", dice.between(5, 12))
            : null;
    Layout layout = unpacked;
    for (LedgerName ledger : unpacked.topology().names()) {
      int size = dice.percent(Draw.FIVES, fivePercent) ? 5 : 3;
      layout =
          layout.placing(
              ledger.value(),
              pool == null
                  ? Layout.hostsCalled(ledger.value(), size)
                  : dice.shuffled(pool).subList(0, size));
    }
    return layout;
  }

  private Tuning tuning() {
    int segmentBytes = 16_384 << dice.between(0, 3);
    return new Tuning(
        segmentBytes,
        Math.max(65_536L, (long) segmentBytes << dice.between(0, 4)),
        32 << dice.between(0, 3),
        dice.pick(List.of(50, 1_000)));
  }
}
