package org.tidewater.cli.demo;

import static org.tidewater.api.json.InstructionStatus.EXPIRED;
import static org.tidewater.api.json.InstructionStatus.LOCKED;
import static org.tidewater.api.json.InstructionStatus.SETTLED;
import static org.tidewater.cli.demo.DemoNetwork.ALDER;
import static org.tidewater.cli.demo.DemoNetwork.BIRCH;
import static org.tidewater.cli.demo.DemoNetwork.CALDERA;
import static org.tidewater.cli.demo.DemoNetwork.CASH;
import static org.tidewater.cli.demo.DemoNetwork.DIVIDENDS;
import static org.tidewater.cli.demo.DemoNetwork.HARBOR;
import static org.tidewater.cli.demo.DemoNetwork.MOMENTUM;
import static org.tidewater.cli.demo.DemoNetwork.PENSIONS;
import static org.tidewater.cli.demo.DemoNetwork.SHARES;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.text.Decimals;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.LedgerName;

/**
 * Three sales from alder to birch: a plain one, one through a crash, and one that cannot be paid.
 */
final class DemoTrades {
  private static final long CENTS_A_SHARE = 125_00;
  private static final Duration AMPLE = Duration.ofMinutes(2);
  private static final Duration SHORT_NOTICE = Duration.ofSeconds(10);

  private final LocalNetwork network;
  private final Callers callers;
  private final Narrator narrator;

  DemoTrades(LocalNetwork network, Callers callers, Narrator narrator) {
    this.network = network;
    this.callers = callers;
    this.narrator = narrator;
  }

  void tell() throws IOException {
    narrator.chapter("A trade");
    instruct("first-trade", MOMENTUM, 100, AMPLE);
    checkBoth("both legs settled", "first-trade", SETTLED, InstructionStatus::isFinal);

    narrator.chapter("A leader dies in the middle of a trade");
    killMidTrade();

    narrator.chapter("A buyer who cannot pay");
    instruct("third-trade", MOMENTUM, 600, SHORT_NOTICE);
    checkBoth(
        "it expired for both, and nothing moved",
        "third-trade",
        EXPIRED,
        InstructionStatus::isFinal);
  }

  private void killMidTrade() throws IOException {
    NodeProcess leader =
        Polling.KEEN.poll(() -> network.leader(CALDERA), found -> found.isPresent()).orElseThrow();
    narrator.say("Pausing " + HARBOR + ", a custodian, which holds the next trade half-way.");
    network.pause(HARBOR);
    instruct("second-trade", DIVIDENDS, 200, AMPLE);
    checkBoth(
        "alder's shares and birch's cash are locked, and neither has moved",
        "second-trade",
        LOCKED,
        status -> status == LOCKED);
    narrator.say("kill -9 " + leader + ", the leader of the ledger that decides the trade.");
    leader.kill();
    network.resume(HARBOR);
    checkBoth("both legs settled", "second-trade", SETTLED, InstructionStatus::isFinal);
    network.leader(CALDERA).ifPresent(next -> narrator.say(next + " leads now."));
    leader.start();
    boolean back = Polling.KEEN.poll(() -> network.isCaughtUp(leader), caughtUp -> caughtUp);
    narrator.check(leader + " restarted from its disk and caught up", back, true);
  }

  private void instruct(String reference, LedgerAccount from, long shares, Duration notice) {
    Instant deadline = Instant.now().plus(notice);
    long cents = shares * CENTS_A_SHARE;
    narrator.say(
        "alder sells birch %d %s from %s for %s %s."
            .formatted(shares, SHARES, from.path(), CASH, Decimals.format(CASH, cents)));
    InstructionRequest sale =
        InstructionRequest.deliver(reference, deadline)
            .leg(SHARES, shares, from.path())
            .leg(CASH, cents, from.path())
            .byName(BIRCH.value())
            .commonId(reference)
            .build();
    callers.at(ALDER).instruct(sale).join();
    narrator.say("birch instructs from its own copy of the trade, naming alder.");
    InstructionRequest purchase =
        InstructionRequest.receive(reference, deadline)
            .leg(SHARES, shares, PENSIONS.path())
            .leg(CASH, cents, PENSIONS.path())
            .byName(ALDER.value())
            .commonId(reference)
            .build();
    callers.at(BIRCH).instruct(purchase).join();
  }

  private void checkBoth(
      String claim,
      String reference,
      InstructionStatus expected,
      Predicate<InstructionStatus> until) {
    List<InstructionStatus> statuses = new ArrayList<>();
    for (LedgerName party : List.of(ALDER, BIRCH)) {
      // No fresh look-up can be had while a ledger above the party is paused.
      statuses.add(
          Polling.KEEN.poll(
              () ->
                  callers
                      .at(party)
                      .desk()
                      .lookUp(reference, Consistency.AS_IT_STANDS)
                      .join()
                      .status(),
              until));
    }
    narrator.check(claim, statuses, List.of(expected, expected));
  }
}
