package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.Correspondent.range;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.LedgerName;

/** A hop shares its room fairly, and learns nothing of who writes to whom. */
class MailboxTest {
  private static final int ROOM = 4_096;

  private final TestNetwork net =
      new TestNetwork(
          Limits.DEFAULT.withMemoryAtLeast(2),
          "cust1 M -",
          "cust2 M -",
          "bank1 - C",
          "alpha cust1 bank1",
          "beta cust2 bank1",
          "gamma cust1 bank1",
          "delta cust1 bank1",
          "fund2 alpha alpha");
  private final Correspondent alpha = new Correspondent(net, "alpha");
  private final Correspondent beta = new Correspondent(net, "beta");
  private final Random random = new Random(1);

  private int boxesAt(String ledger) {
    return net.ledgers.get(ledger).counterparties().mailbox().size();
  }

  private void flood(String from, String to) {
    for (int i = 0; i < 2 * ROOM; i++) {
      net.forge(from, to, new Message.Box(new Address(random.nextLong())));
    }
    net.acknowledgeAll();
  }

  @Test
  void floodsBesideItAndInAnotherBranchCostAnInstitutionNoBox() {
    Correspondent delta = new Correspondent(net, "delta");
    Cards.exchange(net, "alpha", "delta");
    flood("gamma", "cust1");
    assertThat(boxesAt("M")).isEqualTo(ROOM);
    net.pass(300);
    flood("beta", "cust2");
    assertThat(List.of(boxesAt("cust1"), boxesAt("cust2"))).containsOnly(ROOM / 2);

    alpha.sendRange("delta", 0, 100);
    net.run();
    assertThat(delta.heard).isEqualTo(range("alpha", 0, 100));
    assertThat(net.health("alpha").alarms()).isEmpty();
    assertThat(net.health("cust1").alarms()).containsOnlyKeys(Alarm.MAIL_FLOOD);
    assertThat(boxesAt("M")).isEqualTo(boxesAt("cust1") + boxesAt("cust2"));
    net.ledgers.keySet().forEach(net::restoreTwin);
    flood("fund2", "alpha");
    net.ledgers.keySet().forEach(net::restoreTwin);
  }

  @Test
  void aFloodOfNotesLeavesTheLinkToItsSiblings() {
    Cards.exchange(net, "alpha", "beta");
    net.pass(300);
    net.acknowledgeAll();
    net.hold(hop -> hop.to().equals("M"));
    Envelope junk = new Envelope(new byte[Envelope.BYTES]);
    for (int i = 0; i < 30_000; i++) {
      net.forge("gamma", "cust1", new Message.Note(new Address(random.nextLong()), junk));
    }
    net.run();
    alpha.sendRange("beta", 0, 5);
    net.run();
    assertThat(net.ledgers.get("cust1").links().get(new LedgerName("M")).backlog())
        .isLessThan(25_100);
    net.release();
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 5));
    assertThat(net.health("cust1").alarms()).containsOnlyKeys(Alarm.MAIL_FLOOD);
  }

  @Test
  void nobodyCanShutOrTakeOverAnothersBox() {
    Cards.exchange(net, "alpha", "beta");
    net.pass(300);
    for (Address address : boxesFrom("alpha")) {
      net.forge("gamma", "cust1", new Message.Shut(address));
      net.forge("gamma", "cust1", new Message.Box(address));
    }
    net.forge("gamma", "cust1", new Message.Reopen());
    net.forge("gamma", "bank1", new Message.Box(new Address(1)));
    net.run();
    beta.sendRange("alpha", 0, 20);
    net.run();
    assertThat(alpha.heard).isEqualTo(range("beta", 0, 20));
    assertThat(net.health("cust1").alarms()).containsOnlyKeys(Alarm.NEIGHBOUR_MISBEHAVED);
    assertThat(net.health("bank1").alarms()).containsOnlyKeys(Alarm.NEIGHBOUR_MISBEHAVED);
  }

  @Test
  void aLedgerWhoseBoxesAreRefusedSaysSoAndTriesAgain() {
    Cards.exchange(net, "alpha", "beta");
    net.pass(300);
    for (Address address : boxesFrom("beta")) {
      net.forge("cust2", "M", new Message.Shut(address));
      net.forge("M", "cust2", new Message.Shut(address));
    }
    net.run();
    alpha.sendRange("beta", 0, 5);
    net.pass(20_000);
    assertThat(net.health("beta").alarms()).containsOnlyKeys(Alarm.BOXES_REFUSED);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 5));
  }

  @Test
  void anIdleCounterpartyCostsOneBoxWhosePlaceDoesNotFollowTheDirectory() {
    for (int i = 0; i < 200; i++) {
      assertThat(Cards.add(net, "alpha", Cards.of("other" + i, 1))).isEqualTo(Result.DONE);
      net.pass(20);
    }
    int spare = boxesAt("M");
    net.hops.clear();
    net.pass(300);
    assertThat(boxesAt("M")).isEqualTo(spare + 200);
    assertThat(boxesFrom("alpha")).hasSize(200).map(Address::bits).isSorted();
  }

  private List<Address> boxesFrom(String ledger) {
    return net.hops.stream()
        .filter(hop -> hop.from().equals(ledger) && hop.message() instanceof Message.Box)
        .map(hop -> ((Message.Box) hop.message()).address())
        .toList();
  }
}
