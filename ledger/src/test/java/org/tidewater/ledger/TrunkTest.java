package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.Correspondent.range;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Two institutions have one channel, whichever of their ledgers talk. */
class TrunkTest {
  private static final List<String> OURS = List.of("alpha", "fund1", "fund2", "deep");
  private static final List<String> THEIRS = List.of("beta", "sub");

  private TestNetwork net = Cards.withInstitutionKeys(network());

  private static TestNetwork network() {
    return new TestNetwork(
        Limits.DEFAULT,
        "cust1 M -",
        "alpha cust1 C",
        "beta M C",
        "fund1 alpha alpha",
        "fund2 alpha alpha",
        "deep fund2 fund2",
        "sub beta beta");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fund1 fund1 fund1", "fund1 fund2 deep", "deep alpha fund1"})
  void neitherDoorsNorCallsNorARebuildOfTheCustodianShowWhoTalks(String talkers) {
    assertThat(seenByTheCustodian(talkers)).isEqualTo(seenByTheCustodian("alpha alpha alpha"));
  }

  private List<String> seenByTheCustodian(String talkers) {
    net = Cards.withInstitutionKeys(network());
    Correspondent beta = new Correspondent(net, "beta");
    List<Correspondent> ours =
        Stream.of(talkers.split(" ", -1)).map(name -> new Correspondent(net, name)).toList();
    for (int round = 0; round < 2; round++) {
      for (Correspondent own : ours) {
        Cards.exchange(net, own.name, "beta");
        net.pass(3_000);
        beta.send(own.name, round);
        net.pass(3_000);
        own.send("beta", round);
        net.pass(3_000);
      }
      net.reopenMail("cust1", "M");
      net.pass(30_000);
    }
    assertThat(beta.heard).hasSize(6);
    return net.hops.stream()
        .filter(hop -> hop.from().equals("cust1") || hop.to().equals("cust1"))
        .map(hop -> hop + (isAtADoor(hop.message()) ? " at a door" : ""))
        .sorted()
        .toList();
  }

  private static boolean isAtADoor(Message message) {
    return (message instanceof Message.Box box && box.address().isDoor())
        || (message instanceof Message.Note note && note.address().isDoor());
  }

  @Test
  void aBoxDoesNotShowWhenItsPairLastSpoke() {
    Correspondent beta = new Correspondent(net, "beta");
    for (String ledger : List.of("alpha", "fund1")) {
      Cards.exchange(net, new Correspondent(net, ledger).name, "beta");
    }
    beta.send("fund1", 0);
    net.pass(10_000);
    List<Message> early = net.hops.stream().map(Hop::message).toList();
    // About a thousand notes.
    for (int flood = 0; flood < 8; flood++) {
      beta.sendRange("alpha", 0, 1_000);
      net.pass(10_000);
    }
    net.hops.clear();

    beta.sendRange("fund1", 1, 3);
    net.pass(3_000);

    assertThat(boxesWrittenTo()).anyMatch(box -> !early.contains(box));
  }

  @Test
  void aFirstCallDoesNotShowWhichFundAddedTheCard() {
    Cards.exchange(net, "fund1", "beta");
    net.pass(3_000);
    net.hops.clear();
    Cards.exchange(net, "fund2", "beta");
    net.pass(3_000);
    List<Message> burst = net.hops.stream().map(Hop::message).toList();

    net.instruct("beta", saleTo("fund2"));
    net.pass(3_000);

    assertThat(boxesWrittenTo()).isNotEmpty().noneMatch(burst::contains);
  }

  private Stream<Message.Box> boxesWrittenTo() {
    return net.hops.stream()
        .filter(hop -> hop.toString().equals("cust1>alpha Note"))
        .map(hop -> new Message.Box(((Message.Note) hop.message()).address()));
  }

  @ParameterizedTest
  @CsvSource({"fund1, fund2", "alpha, deep", "deep, fund1", "fund2, alpha"})
  void aSiblingIsKnownTheMomentThatItsCardIsAdded(String one, String other) {
    Cards.add(net, one, Cards.newest(net, other));

    assertThat(net.submit(one, saleTo(other)))
        .isEqualTo(new Result.Refused(Refusal.INTERNAL_BY_NAME, Field.COUNTERPARTY));
    net.pass(5_000);
    assertThat(net.hops).noneMatch(hop -> hop.to().equals("cust1"));
  }

  @Test
  void aLongRunArrivesInOrderAndThenAllFallSilent() {
    Correspondent deep = new Correspondent(net, "deep");
    Correspondent sub = new Correspondent(net, "sub");
    Cards.exchange(net, "deep", "sub");
    net.pass(300);

    sub.sendRange("deep", 0, 1_000);
    deep.sendRange("sub", 0, 1_000);
    net.pass(4_000);

    List.of(deep, sub).forEach(one -> one.heard.removeIf(line -> line.endsWith("has room")));
    assertThat(deep.heard).isEqualTo(range("sub", 0, 1_000));
    assertThat(sub.heard).isEqualTo(range("deep", 0, 1_000));
    assertSilence();
  }

  @Test
  void floodsForThreeFundsHoldUpNoOtherPair() {
    Correspondent beta = new Correspondent(net, "beta");
    List<Correspondent> ours = OURS.stream().map(name -> new Correspondent(net, name)).toList();
    OURS.forEach(name -> Cards.exchange(net, name, "beta"));
    net.pass(3_000);
    List<String> funds = OURS.subList(1, OURS.size());

    funds.forEach(fund -> beta.sendRange(fund, 0, 1_000));
    beta.send("alpha", 0);
    beta.restoreTwin();
    net.hold(_ -> !ours.getFirst().heard.isEmpty());
    net.pass(1_000);

    assertThat(net.hops.stream().filter(hop -> hop.toString().equals("cust1>alpha Note")).count())
        .isLessThan(20);
    assertThat(ours.getFirst().heard).containsExactly("beta 0");
    net.release();
    net.pass(4_000);
    ours.subList(1, ours.size())
        .forEach(fund -> assertThat(fund.heard).isEqualTo(range("beta", 0, 1_000)));
    assertSilence();
  }

  @Test
  @ExpectedToFail(value = "funds-file-blocks-trunk", withExceptions = AssertionError.class)
  void norDoTheyGetItsUrgentTradesRefused() {
    net.fund("beta", SHARE, 100);
    net.fund("alpha", EURO, 100);
    OURS.forEach(name -> Cards.exchange(net, name, "beta"));
    net.pass(3_000);
    net.hold(hop -> hop.message() instanceof Message.Note);
    for (int sale = 0; sale < 6_000; sale++) {
      net.instruct("beta", saleTo(OURS.get(1 + sale % 3)));
    }
    List<TestNetwork.Handle> urgent = new ArrayList<>();

    // Notes go one way at a time, so a round trip takes 400 ms.
    for (int step = 0; step < 30; step++) {
      String waits = step % 2 == 0 ? "alpha" : "beta";
      net.hold(hop -> hop.to().equals(waits) && hop.message() instanceof Message.Note);
      net.pass(200);
      for (Side side : step >= 8 && step < 16 ? Side.values() : new Side[0]) {
        boolean sells = side == Side.DELIVER;
        urgent.add(
            net.instruct(
                sells ? "beta" : "alpha",
                new Order.Settle(
                        side,
                        split(SHARE, step),
                        split(EURO, step),
                        net.in(11_000),
                        Scope.NETWORK,
                        0,
                        null)
                    .named(
                        new PartyNames(
                            null, new PartyName(sells ? "alpha" : "beta"), ByName.PLAIN))));
      }
    }

    assertThat(allegedAt("fund1")).as("the flood goes on").isBetween(100, 1_999);
    assertThat(urgent).extracting(TestNetwork.Handle::status).containsOnly(Status.SETTLED);
  }

  @Test
  void theLongestBodyArrivesWholeAndNoLedgerOnTheWayCanReadIt() {
    List<byte[]> bodies = new ArrayList<>();
    byte[] body = new byte[Counterparty.BODY_BYTES];
    Arrays.fill(body, (byte) 0x5a);
    body[body.length - 1] = 1;
    net.ledgers
        .get("sub")
        .counterparties()
        .listen(
            new Reciter() {
              @Override
              public void received(Counterparty from, ByteReader in) {
                bodies.add(in.readRaw(body.length));
              }
            });
    Cards.exchange(net, "deep", "sub");

    net.withTwin("deep").forEach(copy -> copy.counterparties().get(1).send(body));
    net.pass(5_000);

    assertThat(bodies).containsExactly(body);
    assertThat(net.hops.stream().map(Hop::message).filter(Message.Parcel.class::isInstance))
        .hasSize(6)
        .noneMatch(one ->
            HexFormat.of()
                .formatHex(((Message.Parcel) one).contents().toArray())
                .contains("5a5a5a5a"));
  }

  @Test
  void aLedgerThatIsRebuiltFromBeforeItsRotationIsStillReached() {
    Cards.exchange(net, "alpha", "beta");
    // As if alpha had rotated, and then lost that.
    Cards.add(net, "beta", Cards.of("alpha", 2));
    net.pass(3_000);

    net.withTwin("alpha").forEach(copy -> copy.counterparties().rebuilt());
    net.pass(3_000);
    net.instruct("beta", saleTo("alpha"));
    net.pass(500);
    assertThat(allegedAt("alpha")).isEqualTo(1);

    net.restoreTwin("beta");
    Cards.rotate(net, "alpha");
    net.apply("alpha", new Carding.Retire(1));
    net.pass(3_000);
    net.instruct("beta", saleTo("alpha"));
    net.pass(500);
    assertThat(allegedAt("alpha")).isEqualTo(2);
  }

  @Test
  void aNewFundOfAnOldInstitutionOpensNoDoor() {
    net = Cards.withInstitutionKeys(TestNetwork.ofTheFirstLevel());
    net.goBack("alpha", RebuildFixture.withoutTicketMarks(net.ledgers.get("alpha").snapshot()));
    net.upgrade(Rules.UNSTAMPED, "alpha", "beta");
    net.upgrade(Rules.UNSTAMPED, "fund1");

    Cards.add(net, "fund1", Cards.newest(net, "beta"));
    net.pass(3_000);

    assertThat(net.hops.stream().map(Hop::toString))
        .contains("fund1>alpha Join")
        .doesNotContain("fund1>alpha Box");
  }

  @Test
  @ExpectedToFail(value = "restart-counts-pairs", withExceptions = AssertionError.class)
  void aCounterpartysRebuildDoesNotShowHowManyFundsTalkToIt() {
    assertThat(notesAfterBetasRebuild(OURS)).isEqualTo(notesAfterBetasRebuild(List.of("alpha")));
  }

  /**
   * Calling only with the first body would pass the case above, and tie trades to pairs instead.
   */
  @Test
  void theFirstBodiesAfterARebuildDoNotShowWhoseTheyAre() {
    assertThat(notesOfBodiesAfterBetasRebuild(OURS))
        .isEqualTo(notesOfBodiesAfterBetasRebuild(List.of("alpha", "alpha", "alpha", "alpha")));
  }

  private List<Long> notesOfBodiesAfterBetasRebuild(List<String> senders) {
    var _ = notesAfterBetasRebuild(OURS);
    List<Long> notes = new ArrayList<>();
    for (String name : senders) {
      net.hops.clear();
      new Correspondent(net, name).send("beta", 1);
      net.pass(3_000);
      notes.add(boxesWrittenTo().count());
    }
    return notes;
  }

  private long notesAfterBetasRebuild(List<String> talkers) {
    net = Cards.withInstitutionKeys(network());
    Correspondent beta = new Correspondent(net, "beta");
    for (String name : talkers) {
      Cards.exchange(net, name, beta.name);
      new Correspondent(net, name).send(beta.name, 0);
    }
    net.pass(10_000);
    net.hops.clear();
    net.withTwin("beta").forEach(copy -> copy.counterparties().rebuilt());
    net.pass(10_000);
    return boxesWrittenTo().count();
  }

  @Test
  void aLateCardIsAnsweredAtOnce() {
    Cards.exchange(net, "alpha", "beta");
    Cards.add(net, "beta", Cards.newest(net, "deep"));
    net.instruct("beta", saleTo("deep"));
    net.pass(25_000);

    Cards.add(net, "deep", Cards.newest(net, "beta"));
    net.pass(100);

    assertThat(allegedAt("deep")).isEqualTo(1);
  }

  @Test
  void aRebuiltFundThatAddsALostCardAgainIsToldWhatIsOpen() {
    Cards.exchange(net, "alpha", "beta");
    net.withTwin("fund1").forEach(copy -> copy.counterparties().rebuilt());
    Correspondent beta = new Correspondent(net, "beta");

    Cards.exchange(net, "beta", "fund1");
    net.pass(3_000);

    assertThat(beta.heard).containsExactly("fund1 restarted");
  }

  private int allegedAt(String ledger) {
    return net.ledgers.get(ledger).allegements(0, 10).size();
  }

  @Property(tries = 150)
  void eachSideEndsWithAllThatTheOtherSaidWhateverIsLost(@ForAll long seed) {
    Random random = new Random(seed);
    net = network();
    Map<String, Reciter> reciters = new TreeMap<>();
    Map<String, Reciter> twins = new TreeMap<>();
    Stream.concat(OURS.stream(), THEIRS.stream())
        .forEach(name -> {
          net.withTwin(name)
              .getFirst()
              .counterparties()
              .listen(reciters.computeIfAbsent(name, _ -> new Reciter()));
          net.withTwin(name)
              .getLast()
              .counterparties()
              .listen(twins.computeIfAbsent(name, _ -> new Reciter()));
        });
    Cards.withInstitutionKeys(net);
    if (random.nextBoolean()) {
      Cards.exchange(net, "deep", "beta");
    }
    for (int step = 0; step < 60; step++) {
      List<String> pair = Arrays.asList(OURS.get(random.nextInt(4)), THEIRS.get(random.nextInt(2)));
      Collections.shuffle(pair, random);
      String one = pair.getFirst();
      PartyName other = new PartyName(pair.getLast());
      net.apply(one, new Command.Tick());
      switch (random.nextInt(12)) {
        case 0 -> net.reopenMail("cust1", "M");
        case 1 -> net.reopenMail("fund2", "alpha");
        case 2 -> net.hold(hop -> hop.to().equals(one));
        case 3 -> net.release();
        case 4 -> net.withTwin(one).forEach(copy -> copy.counterparties().rebuilt());
        case 5 -> {
          net.restoreTwin(one);
          net.withTwin(one).getLast().counterparties().listen(twins.get(one));
        }
        case 6 -> {
          if (Cards.newest(net, one).generation() == 1) {
            Cards.rotate(net, one);
          }
        }
        default -> {
          Cards.add(net, one, Cards.newest(net, other.value()));
          reciters.get(one).sayMore(net.withTwin(one).getFirst().counterparties().find(other));
          twins.get(one).sayMore(net.withTwin(one).getLast().counterparties().find(other));
        }
      }
      net.ledgers.keySet().forEach(name -> net.apply(name, new Command.Tick()));
      net.pass(random.nextInt(1 << random.nextInt(12)));
    }
    OURS.forEach(one -> THEIRS.forEach(other -> Cards.exchange(net, one, other)));
    net.release();
    net.pass(120_000);

    reciters.forEach((name, speaker) ->
        speaker.said.forEach((to, count) ->
            assertThat(reciters.get(to).heard).as("at %s", to).containsEntry(name, count)));
    assertSilence();
  }

  @Test
  void evenIfItsLastBodyOvertakesTheAnswerToACallUnderAnotherCard() {
    eachSideEndsWithAllThatTheOtherSaidWhateverIsLost(-3318);
  }

  /** Counts up to each counterparty, and after a restart says it all again, as matching does. */
  private static class Reciter implements Counterparties.Listener {
    final Map<String, Integer> said = new TreeMap<>();
    final Map<String, Integer> heard = new TreeMap<>();

    void sayMore(Counterparty to) {
      say(to, said.merge(to.name().value(), 1, Integer::sum));
    }

    private static void say(Counterparty to, int number) {
      assertThat(to.send(new ByteWriter().writeInt(number).toArray())).isTrue();
    }

    @Override
    public void received(Counterparty from, ByteReader body) {
      assertThat(body.readInt()).isEqualTo(heard.merge(from.name().value(), 1, Integer::sum));
    }

    @Override
    public void restarted(Counterparty with) {
      heard.remove(with.name().value());
      IntStream.rangeClosed(1, said.getOrDefault(with.name().value(), 0))
          .forEach(number -> say(with, number));
    }

    @Override
    public void hasRoom(Counterparty to) {}

    @Override
    public void revoked(Counterparty whose) {}
  }

  private void assertSilence() {
    net.hops.clear();
    net.pass(40_000);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Mail);
    net.ledgers
        .values()
        .forEach(ledger ->
            assertThat(ledger.directory().entries())
                .allMatch(entry -> entry.unacknowledged() == 0));
    net.assertAtRest();
  }

  private Order saleTo(String buyer) {
    return new Order.Settle(
            Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null)
        .named(new PartyNames(null, new PartyName(buyer), ByName.PLAIN));
  }
}
