package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.Correspondent.range;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.PartyName;

/** Bodies arrive once and in order, whatever becomes of the notes that carry them. */
class ChannelTest {
  /** A hop ignores it, from above or below. */
  private static final Message NOTHING = new Message.Shut(new Address(0));

  private TestNetwork net;
  private Correspondent alpha;
  private Correspondent beta;

  @BeforeEach
  void start() {
    net = TestNetwork.standard();
    alpha = new Correspondent(net, "alpha");
    beta = new Correspondent(net, "beta");
  }

  private void introduce() {
    Cards.exchange(net, "alpha", "beta");
    net.pass(300);
  }

  private Directory.Entry entryAt(String ledger) {
    return net.ledgers.get(ledger).directory().entries().getFirst();
  }

  private List<Message> notes(String from, String to) {
    return net.hops.stream()
        .filter(hop -> hop.toString().equals(from + ">" + to + " Note"))
        .map(Hop::message)
        .toList();
  }

  private void assertFallsSilent() {
    net.pass(3_000);
    net.hops.clear();
    net.pass(40_000);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Mail);
    assertThat(entryAt("alpha").unacknowledged() + entryAt("beta").unacknowledged()).isZero();
    net.ledgers.keySet().forEach(net::restoreTwin);
  }

  @Test
  void aPairSendsNothingUntilItHasSomethingToSayAndThenNeedsNoTimer() {
    introduce();
    assertThat(notes("cust1", "M")).isEmpty();
    assertThat(entryAt("alpha").state()).isEqualTo(Directory.State.IDLE);
    alpha.sendRange("beta", 0, 10);
    net.run();
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 10));
    assertThat(entryAt("beta").state()).isEqualTo(Directory.State.OPEN);
    assertFallsSilent();
    net.assertAtRest();
  }

  @Test
  void aPairsFirstBodyCostsOneNoteEachWay() {
    introduce();

    alpha.send("beta", 0);
    net.pass(60_000);

    assertThat(beta.heard).isEqualTo(range("alpha", 0, 1));
    assertThat(List.of(notes("alpha", "cust1").size(), notes("beta", "cust2").size()))
        .containsOnly(1);
  }

  @Test
  void anAnswerThatComesAfterTheCallWasRepeatedIsHeard() {
    introduce();
    net.hold(hop -> hop.from().equals("beta") && hop.message() instanceof Message.Note);
    alpha.send("beta", 0);
    net.run();
    net.tamper = hop -> hop.to().equals("beta") ? NOTHING : hop.message();
    net.pass(4_000);

    net.release();

    assertThat(notes("alpha", "cust1")).hasSizeGreaterThan(1);
    assertThat(entryAt("alpha").unacknowledged()).isZero();
  }

  @Test
  void aNoteThatIsLostInAStallIsRepeatedSoonAfterIt() {
    introduce();
    alpha.send("beta", 0);
    net.pass(3_000);
    net.hold(hop -> hop.from().equals("alpha"));
    IntStream.range(0, 64).forEach(_ -> net.expect("alpha", TestNetwork.SHARE, 1));
    net.pass(2_000);
    alpha.send("beta", 1);
    net.tamper = hop -> hop.message() instanceof Message.Note ? NOTHING : hop.message();
    net.release();
    net.tamper = Hop::message;

    net.pass(7_000);

    assertThat(beta.heard).isEqualTo(range("alpha", 0, 2));
  }

  @Test
  void aRebuiltLedgerThatBelievesAnOldFirstCallIsMadeToForgetIt() {
    introduce();
    alpha.send("beta", 0);
    net.pass(1_000);

    rebuild("beta");
    net.forge("cust2", "beta", notes("cust2", "beta").getFirst());
    net.run();
    alpha.send("beta", 7);
    net.pass(60_000);
    alpha.send("beta", 8);
    net.run();

    assertThat(beta.heard).endsWith("alpha restarted", "alpha 8").containsOnlyOnce("alpha 0");
    assertFallsSilent();
  }

  @Test
  void aFullQueueSaysSoAndALongRunCostsFewExtraNotes() {
    introduce();
    alpha.sendRange("beta", 0, 1_024);
    assertThat(alpha.send("beta", 1_024)).isFalse();
    alpha.restoreTwin();
    net.pass(300);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 1_024));
    net.pass(1_500);
    // Advice waits for a short queue, so each body that leaves a long one is news.
    assertThat(alpha.heard)
        .containsOnly("beta has room")
        .hasSize(1_024 - Counterparty.BODIES_A_ROUND_TRIP + 1);
    assertThat(notes("alpha", "cust1").size() + notes("beta", "cust2").size()).isLessThan(1_500);
    assertFallsSilent();
  }

  @Test
  void oneSideMayTakeTheCardLongAfterTheOther() {
    Cards.add(net, "alpha", Cards.of("beta", 1));
    alpha.sendRange("beta", 0, 3);
    net.pass(600_000);
    assertThat(entryAt("alpha").state()).isEqualTo(Directory.State.CALLING);
    assertThat(net.ledgers.get("M").counterparties().mailbox().size()).isLessThan(270);
    Cards.add(net, "beta", Cards.of("alpha", 1));
    net.pass(21_000);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 3));
    net.assertAtRest();
  }

  @Test
  void notesThatAreSentAgainByAHopSayNothingTwice() {
    introduce();
    alpha.sendRange("beta", 0, 20);
    net.pass(1_000);
    notes("cust1", "M").forEach(note -> net.forge("cust1", "M", note));
    notes("cust2", "beta").forEach(note -> net.forge("cust2", "beta", note));
    net.pass(1_000);
    alpha.sendRange("beta", 20, 40);
    net.pass(60_000);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 40));
    assertFallsSilent();
  }

  @Test
  void aCallThatTheReceiversCustodianSwallowsIsMadeAgain() {
    introduce();
    net.tamper = hop -> hop.to().equals("beta") ? NOTHING : hop.message();
    alpha.send("beta", 0);
    net.run();
    net.tamper = Hop::message;

    net.pass(2_000);

    assertThat(beta.heard).isEqualTo(range("alpha", 0, 1));
    assertFallsSilent();
  }

  @Test
  void aHopThatKnowsADoorCanNeitherTakeItNorQueueNotesBehindIt() {
    introduce();
    net.hold(hop -> hop.to().equals("cust2"));
    alpha.send("beta", 0);
    net.run();
    Message.Note call = (Message.Note) notes("cust1", "M").getFirst();

    net.forge("cust1", "M", new Message.Box(call.address()));
    IntStream.range(0, 100).forEach(_ -> net.forge("cust1", "M", call));
    net.run();
    assertThat(notes("M", "cust1")).isEmpty();
    net.release();

    assertThat(notes("M", "cust2")).containsOnlyOnce(call);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 1));
  }

  @Test
  void aNoteThatDoesNotOpenRaisesAnAlarmAndIsSentAgain() {
    introduce();
    alpha.send("beta", 0);
    net.pass(1_000);
    net.tamper = hop -> hop.to().equals("beta") ? garbled(hop.message()) : hop.message();
    alpha.send("beta", 1);
    net.run();
    assertThat(net.health("beta").alarms()).containsOnlyKeys(Alarm.NOTE_UNREADABLE);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 1));
    net.tamper = Hop::message;
    net.pass(6_000);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 2));
  }

  private static Message garbled(Message message) {
    if (!(message instanceof Message.Note note)) {
      return message;
    }
    byte[] sealed = note.envelope().toArray();
    sealed[100] ^= 1;
    return new Message.Note(note.address(), new Envelope(sealed));
  }

  @Test
  void aBodyThatMakesNoSenseHoldsUpNoOther() {
    introduce();
    alpha.sendRange("beta", Correspondent.NONSENSE, 2);
    net.run();
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 2));
    assertThat(net.health("beta").alarms()).containsOnlyKeys(Alarm.NOTE_UNREADABLE);
    assertFallsSilent();
  }

  @Test
  void aHubThatLosesItsBoxesDelaysNotesByAMoment() {
    introduce();
    alpha.sendRange("beta", 0, 5);
    net.pass(1_000);
    net.reopenMail("cust2", "M");
    alpha.sendRange("beta", 5, 10);
    net.pass(1_000);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, 10));
    assertFallsSilent();
  }

  private void rebuild(String ledger) {
    net.apply(ledger, new Command.Tick());
    net.withTwin(ledger).forEach(copy -> copy.counterparties().rebuilt());
  }

  @Test
  void aPartyThatIsRebuiltHasBothSidesStartAgain() {
    introduce();
    alpha.sendRange("beta", 0, 2);
    net.pass(1_000);
    rebuild("beta");
    net.pass(1_000);
    assertThat(alpha.heard).containsOnly("beta restarted");
    alpha.send("beta", 7);
    net.run();
    assertThat(beta.heard)
        .startsWith("alpha 0", "alpha 1", "alpha restarted")
        .endsWith("alpha restarted", "alpha 7")
        .filteredOn(line -> !line.endsWith("restarted"))
        .hasSize(3);
    assertFallsSilent();
  }

  @Test
  void aRevokedCardIsNotHeardAndItsSuccessorIs() {
    introduce();
    alpha.send("beta", 0);
    net.pass(1_000);
    net.apply("beta", new Carding.Revoke(new PartyName("alpha"), Integer.MAX_VALUE));
    assertThat(beta.send("alpha", 0)).isFalse();
    alpha.send("beta", 1);
    net.pass(120_000);
    assertThat(beta.heard).containsExactly("alpha 0", "alpha revoked", "alpha restarted");

    Cards.rotate(net, "alpha");
    Cards.add(net, "beta", Cards.of("alpha", 2));
    net.pass(5_000);
    assertThat(alpha.heard).containsExactly("beta restarted");
    alpha.send("beta", 2);
    net.run();
    assertThat(beta.heard).doesNotContain("alpha 1").endsWith("alpha 2");
    assertFallsSilent();
  }

  @Property(tries = 150)
  void nothingIsLostRepeatedOrReorderedUnderAnyMischief(@ForAll long seed) {
    start();
    Random random = new Random(seed);
    Cards.exchange(net, "alpha", "beta");
    int oneIn = 3 + random.nextInt(60);
    net.tamper =
        hop -> {
          if (!(hop.message() instanceof Message.Note) || random.nextInt(oneIn) > 0) {
            return hop.message();
          }
          return hop.to().equals("M") ? NOTHING : garbled(hop.message());
        };
    int[] sent = new int[2];
    for (int step = 0; step < 60; step++) {
      int side = random.nextInt(2);
      Correspondent one = side == 0 ? alpha : beta;
      String other = side == 0 ? "beta" : "alpha";
      one.sendRange(other, sent[side], sent[side] += random.nextInt(3) * random.nextInt(8));
      makeMischief(random, one, other, "cust" + (side + 1));
      net.pass(random.nextInt(1 << random.nextInt(14)));
    }
    net.tamper = Hop::message;
    net.release();
    net.pass(120_000);
    assertThat(beta.heard).isEqualTo(range("alpha", 0, sent[0]));
    assertThat(alpha.heard).isEqualTo(range("beta", 0, sent[1]));
    assertFallsSilent();
  }

  private void makeMischief(Random random, Correspondent one, String other, String custodian) {
    List<Message> seen = notes(custodian, "M");
    switch (random.nextInt(12)) {
      case 0 -> net.reopenMail(custodian, "M");
      case 1 -> one.restoreTwin();
      case 2 -> net.hold(hop -> hop.to().equals(one.name));
      case 3 -> net.hold(hop -> hop.from().equals(one.name));
      case 4, 5 -> Cards.add(net, other, Cards.newest(net, one.name));
      case 6 ->
          seen.stream()
              .filter(_ -> random.nextInt(4) == 0)
              .limit(30)
              .forEach(note -> net.forge(custodian, "M", note));
      default -> net.release();
    }
  }
}
