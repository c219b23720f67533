package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteWriter;

/** Gamma has alpha's card, and sends it any note about any hash that alpha has ever used. */
class CheatingCounterpartyTest extends NamedDesks {
  private final List<Handle> withTheCheat = new ArrayList<>();
  private final List<HashLock> hashes = new ArrayList<>(List.of(net.drawSecret().hash()));
  private Random random;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("desks", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noNoteHaltsTheLedgerOrTouchesAnotherCounterpartysTrade(int seed) {
    random = new Random(seed);
    new Correspondent(net, "gamma");
    Handle sale = sale().held().send();
    Handle purchase = purchase().send();
    for (int step = 1; step <= 400; step++) {
      if (step % 8 == 1) {
        withTheCheat.add(draft().send());
        hashes.addAll(
            List.of(
                withTheCheat.getLast().now().hash(), net.drawSecret().hash(), sale.now().hash()));
      }
      byte[] note = note();
      send(note);
      if (note.length > 64 && note[32] == 3 && random.nextInt(4) > 0) {
        send(agreementTo(note));
      }
      switch (random.nextInt(16)) {
        case 0 -> recent(withTheCheat).cancel();
        case 1 -> draft().amend(recent(withTheCheat), step);
        case 2 -> net.restoreTwin("alpha");
        default -> net.pass(random.nextInt(80));
      }
    }
    hold(sale, false);
    talk();

    assertAll(Status.SETTLED, sale, purchase);
    assertThat(withTheCheat).anyMatch(NamedDesks::isMatched);
    net.pass(deadline.epochMillis() - net.nowMillis);
    assertThat(withTheCheat)
        .extracting(Handle::status)
        .isSubsetOf(Status.EXPIRED, Status.CANCELLED);
    assertThat(net.health("alpha").alarms()).containsOnlyKeys(Alarm.NOTE_UNREADABLE);
    net.restoreTwin("alpha");
  }

  @Test
  void aFloodOfOffersRaisesAnAlarmAndIsDroppedWithItsCard() {
    // One that claims to answer an offer is never returned.
    flood(1);

    assertThat(net.health("alpha").alarms()).containsOnlyKeys(Alarm.ALLEGEMENT_FLOOD);
    assertThat(allegements("alpha")).hasSize(2 * Matching.MOST_ALLEGEMENTS);

    net.apply("alpha", new Carding.Revoke(new PartyName("gamma"), 1));

    assertThat(allegements("alpha")).isEmpty();
  }

  @Test
  void aFloodOfPlainOffersIsReturnedAndLeavesNothingOwed() {
    long before = net.ledgers.get("alpha").usedBytes();
    flood(0);
    net.pass(5_000);
    assertThat(allegements("alpha")).hasSize(Matching.MOST_ALLEGEMENTS);
    assertThat(net.ledgers.get("alpha").usedBytes() - before)
        .isLessThan(850L * Matching.MOST_ALLEGEMENTS);
  }

  private void flood(long answers) {
    new Correspondent(net, "gamma");
    MatchTerms terms = MatchTerms.of(purchase().order());
    for (int sent = 0; sent <= 2 * Matching.MOST_ALLEGEMENTS; sent++) {
      ByteWriter offer = new ByteWriter();
      new HashLock(1, 0, 0, sent).write(offer);
      terms.write(offer.writeByte(1).writeVarint(answers));
      send(offer.toArray());
      if (sent % 500 == 0) {
        net.pass(500);
      }
    }
  }

  private Draft draft() {
    return new Draft("alpha", random.nextBoolean() ? Side.DELIVER : Side.RECEIVE, "gamma")
        .shares(1)
        .id(random.nextBoolean() ? null : "X");
  }

  private <T> T recent(List<T> all) {
    return all.get(all.size() - 1 - random.nextInt(Math.min(4, all.size())));
  }

  private void send(byte[] note) {
    net.apply("gamma", new Command.Tick());
    net.withTwin("gamma")
        .forEach(copy -> copy.counterparties().find(new PartyName("alpha")).send(note));
  }

  /** What would complete a match, if the note is a TAKE. */
  private static byte[] agreementTo(byte[] note) {
    return new ByteWriter()
        .writeRaw(note, 0, 32)
        .writeByte(6)
        .writeRaw(note, 33, 8)
        .writeBoolean(true)
        .toArray();
  }

  private byte[] note() {
    ByteWriter out = new ByteWriter();
    (random.nextInt(3) == 0 ? recent(withTheCheat).now().hash() : recent(hashes)).write(out);
    int type = 1 + random.nextInt(9);
    // Every other WITHDRAW is a REPLACE.
    out.writeByte(type == 2 && hashes.size() % 2 == 0 ? 10 : type);
    switch (type) {
      case 1 ->
          MatchTerms.of(draft().cents(9_900L + random.nextInt(200)).order())
              .write(out.writeVarint(recent(hashes).word0()));
      case 3 -> {
        recent(hashes).write(out);
        net.in(random.nextInt(-10_000, 90_000)).write(out);
        SettlementDate.utc(random.nextBoolean() ? 0 : net.nowMillis + random.nextInt(90_000))
            .write(out);
      }
      case 4 -> recent(hashes).write(out.writeLong(recent(withTheCheat).first.hash().word0()));
      case 6 -> out.writeLong(recent(hashes).word0()).writeBoolean(random.nextBoolean());
      default -> {}
    }
    byte[] bytes = out.toArray();
    if (random.nextInt(4) == 0) {
      bytes[random.nextInt(32, bytes.length)] = (byte) random.nextInt();
    }
    return bytes;
  }
}
