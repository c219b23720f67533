package org.tidewater.rigs.scenario.secrets;

import static org.tidewater.rigs.scenario.route.DeepRoute.DEEP;
import static org.tidewater.rigs.scenario.route.DeepRoute.NEAR;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.rigs.proxy.Proxies;
import org.tidewater.rigs.scenario.route.DeepRoute;
import org.tidewater.rigs.scenario.route.PartyClients;
import org.tidewater.rigs.scenario.secrets.Trial.Crash;
import org.tidewater.rigs.scenario.secrets.Trial.Moment;

/**
 * Plays one {@link Trial}. Links are cut and mended in turn, so that the secret stops at the
 * victim. The deadline allows one cut-off and no attempt after it.
 */
final class TrialRun {
  private static final Ladder LADDER = Ladder.DEFAULT;

  private final LocalNetwork network;
  private final Proxies links;
  private final PartyClients parties;
  private final Trial trial;
  private final String reference;
  private final Instant cutoff = Instant.now().plusMillis(LADDER.longestAttemptMillis());
  private final Instant deadline = cutoff.plusMillis(LADDER.descentMillis());

  TrialRun(
      LocalNetwork network, Proxies links, PartyClients parties, Trial trial, String reference) {
    this.network = network;
    this.links = links;
    this.parties = parties;
    this.trial = trial;
    this.reference = reference;
  }

  /** Returns what happened, and throws if that is not what is promised. */
  String play() throws IOException, InterruptedException {
    Runnable mendHearer = stopSecretAtVictim();
    Runnable mendTeller = cut(trial.victim(), trial.teller());
    Instant crashed = Instant.now();
    crash();
    // A cut wire holds what it was sent, and would deliver the dead leader's message for it.
    cut(trial.victim(), trial.hearer(), true).run();
    mendHearer.run();
    if (trial.crash() == Crash.STAY_DOWN) {
      Thread.sleep(Duration.between(Instant.now(), cutoff.plusSeconds(1)));
    }
    if (trial.crash() != Crash.LEADER) {
      network.start();
    }

    // The party beyond the hearer has its outcome while the teller is still cut off.
    InstructionStatus expected =
        trial.shouldSettle() ? InstructionStatus.SETTLED : InstructionStatus.EXPIRED;
    parties.expect(trial.moment() == Moment.SETTLED ? DEEP : NEAR, reference, expected);
    Duration took = Duration.between(crashed, Instant.now());
    mendTeller.run();
    network.start();
    parties.expect(DEEP, reference, expected);
    parties.expect(NEAR, reference, expected);
    return trial.shouldSettle()
        ? "settled %,d ms after the crash".formatted(took.toMillis())
        : "both sides refunded";
  }

  /** Returns what mends the link on which the victim's message is waiting. */
  private Runnable stopSecretAtVictim() {
    return switch (trial.moment()) {
      case TRADE_CLAIM -> {
        Ticket ticket = sell();
        yield stopClaim(ticket.hash(), () -> buy(ticket));
      }
      case TRANSFER_CLAIM -> {
        Ticket ticket = instruct(DEEP, InstructionRequest.receive(reference, deadline));
        await(
            "EXPECT has reached the root",
            DeepRoute.SECURITIES.getFirst(),
            work -> work.matching() > 0);
        yield stopClaim(
            ticket.hash(),
            () ->
                instruct(
                    NEAR, InstructionRequest.deliver(reference, deadline).ticket(ticket.text())));
      }
      case SETTLED -> {
        Ticket ticket = sell();
        Runnable releaseShares =
            cut(DEEP, DeepRoute.SECURITIES.get(DeepRoute.SECURITIES.size() - 2));
        buy(ticket);
        await("the seller has locked", DEEP, work -> work.locks() > 1);
        Runnable releaseMatched = cut(DeepRoute.SECURITIES.getFirst(), DeepRoute.CASH.getFirst());
        releaseShares.run();
        await("the shares are matched", NEAR, work -> work.locks() > 1);
        yield letSecretIn(ticket.hash(), releaseMatched);
      }
    };
  }

  /** LOCKED must pass the victim on its way down before the link above may be cut. */
  private Runnable stopClaim(HashLock hash, Runnable releaseLock) {
    Runnable mendTeller = cut(trial.victim(), trial.teller());
    releaseLock.run();
    await("LOCKED has reached the victim", trial.victim(), work -> work.locks() > 0);
    return letSecretIn(hash, mendTeller);
  }

  private Runnable letSecretIn(HashLock hash, Runnable release) {
    Runnable mendHearer = cut(trial.victim(), trial.hearer());
    release.run();
    PartyClients.await(
        "the secret is in the victim's log", () -> savedAt(trial.victim(), hash) >= 2);
    if (savedAt(trial.hearer(), hash) > 0 && !trial.hearer().equals(DEEP)) { // It drew the secret.
      throw new IllegalStateException(
          "the secret got past " + trial.victim() + " before the crash");
    }
    return mendHearer;
  }

  private long savedAt(LedgerName ledger, HashLock hash) {
    return network.processesOf(ledger).stream()
        .filter(replica -> LogSearch.holdsSecret(replica.dataDirectory(), hash))
        .count();
  }

  private void crash() {
    List<NodeProcess> killed =
        trial.crash() == Crash.LEADER
            ? List.of(network.leader(trial.victim()).orElseThrow())
            : network.processesOf(trial.victim());
    killed.forEach(NodeProcess::kill);
  }

  private Ticket sell() {
    Ticket ticket = instruct(DEEP, InstructionRequest.deliver(reference, deadline));
    await("EXPECT has reached the root", DeepRoute.CASH.getFirst(), work -> work.matching() > 0);
    return ticket;
  }

  private void buy(Ticket ticket) {
    instruct(NEAR, InstructionRequest.receive(reference, deadline).ticket(ticket.text()));
  }

  private Ticket instruct(LedgerName party, InstructionRequest.Builder request) {
    return parties.instruct(party, request, trial.moment() != Moment.TRANSFER_CLAIM);
  }

  private void await(String what, LedgerName ledger, Predicate<LedgerStatus.Work> test) {
    PartyClients.await(what, () -> parties.leaderSays(ledger, status -> test.test(status.work())));
  }

  private Runnable cut(LedgerName one, LedgerName other) {
    return cut(one, other, false);
  }

  private Runnable cut(LedgerName one, LedgerName other, boolean hangUp) {
    return links.cut(network.processesOf(one), network.processesOf(other), hangUp);
  }
}
