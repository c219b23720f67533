package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;

/** Seeded storms against one group: no acknowledged write is lost, and no fresh read misses one. */
class RandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 20);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void acknowledgedWritesSurvive(int replicas) {
    for (long seed = 0; seed < SEEDS; seed++) {
      Storm storm = new Storm(seed, replicas).run();
      assertThat(storm.acknowledged).as("writes of seed %d", seed).isNotEmpty();
      assertThat(storm.violations).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void aSeedRepeatsByteForByte() {
    assertThat(transcript(5)).isEqualTo(transcript(5)).isNotEqualTo(transcript(6));
  }

  private static List<String> transcript(long seed) {
    return new Storm(seed, 3).run().rig.sent.stream().map(Rig.Sent::toBytes).toList();
  }

  private static final class Storm {
    final List<String> acknowledged = new ArrayList<>();
    final List<String> violations = new ArrayList<>();
    private final Rig rig;
    private final List<Machine> group;
    private final Map<Machine, MemoryDisk> backups = new HashMap<>();

    /** Those that have lost data and not yet caught up: always a minority. */
    private final Set<Machine> forgetful = new HashSet<>();

    Storm(long seed, int replicas) {
      rig = new Rig(seed, replicas, Rig.SMALL, Rig.CSD).settled();
      group = rig.group(Rig.CSD);
      group.forEach(machine -> machine.keepsMark = true);
      rig.commit(group.getFirst(), Orders.open("main"));
    }

    Storm run() {
      rig.unreliability = rig.random.nextDouble(0.1);
      for (int step = 0; step < 1_500; step++) {
        if (rig.random.nextInt(40) == 0) {
          strike(pick());
        }
        act(pick(), "write" + step);
        rig.run(rig.random.nextInt(40));
      }
      rig.drop = _ -> false;
      rig.unreliability = 0;
      group.forEach(this::revive);
      rig.assertAgreed(Rig.CSD);
      LedgerReader books = rig.leader(Rig.CSD).replica().inspect();
      acknowledged.stream().filter(write -> !Orders.has(books, write)).forEach(violations::add);
      return this;
    }

    private Machine pick() {
      return group.get(rig.random.nextInt(group.size()));
    }

    private void strike(Machine victim) {
      forgetful.removeIf(machine -> machine.host != null && machine.status().isCaughtUp());
      switch (rig.random.nextInt(12)) {
        case 0 -> victim.cutPower();
        case 1 -> victim.paused = true;
        case 2 -> rig.drop = frame -> frame.touches(victim);
        case 3 -> rig.drop = frame -> frame.to().equals(victim);
        case 4 -> backups.put(victim, victim.disk.backup());
        case 5, 6 -> forget(victim);
        case 7 -> group.forEach(machine -> machine.restartWith(machine.disk));
        default -> {
          rig.drop = _ -> false;
          group.forEach(this::revive);
        }
      }
    }

    private void forget(Machine victim) {
      if (forgetful.size() < group.size() / 2 || forgetful.contains(victim)) {
        forgetful.add(victim);
        victim.restartWith(Objects.requireNonNullElseGet(backups.remove(victim), MemoryDisk::new));
      }
    }

    private void revive(Machine machine) {
      machine.paused = false;
      if (machine.host == null) {
        machine.start();
      }
    }

    private void act(Machine at, String write) {
      if (!at.isRunning()) {
        return;
      }
      at.replica()
          .submit(List.of(Orders.issue(write, Orders.SHARE)), answer -> note(write, answer));
      if (!acknowledged.isEmpty()) {
        String latest = acknowledged.getLast();
        at.replica()
            .readFresh(
                Set.of(),
                ledger -> Orders.has(ledger, latest),
                answer -> {
                  if (answer.equals(new Answer.Ok<>(false))) {
                    violations.add("a read missed " + latest);
                  }
                });
      }
    }

    private void note(String write, Answer<List<Result>> answer) {
      if (answer instanceof Answer.Ok<List<Result>>(List<Result> results)) {
        acknowledged.add(write);
        if (!((Result.Accepted) results.getFirst()).created()) {
          violations.add(write + " was committed twice");
        }
      }
    }
  }
}
