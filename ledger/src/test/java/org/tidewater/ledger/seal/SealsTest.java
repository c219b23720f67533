package org.tidewater.ledger.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Via;

class SealsTest {
  private static final Attempt ATTEMPT =
      new Attempt(new Secret(1, 2, 3, 4).hash(), new Cutoff(9_000));
  private static final Leg LEG = new Leg(Asset.of("USD"), new Amount(500));
  private static final int ALDER = HolderCode.of(new LedgerName("alder"));
  private static final int BIRCH = HolderCode.of(new LedgerName("birch"));
  private static final Seals.Subject PAID =
      new Seals.Subject(ALDER, 7, ATTEMPT, Kind.TRADE, Direction.IN, LEG);

  private final Seals seals = keyed(1);

  private static Seals keyed(long word) {
    Seals seals = new Seals();
    seals.setKey(new Secret(word, 6, word, 8));
    return seals;
  }

  @Test
  void aSealNamesTheOtherHolder() {
    for (int other : new int[] {BIRCH, -1, HolderCode.OWN, HolderCode.ABOVE}) {
      assertThat(seals.open(seals.seal(PAID, other), PAID)).hasValue(other);
    }
  }

  @Test
  void aSealFitsNothingElse() {
    Seal seal = seals.seal(PAID, BIRCH);
    Attempt later = new Attempt(ATTEMPT.hash(), new Cutoff(9_001));
    Attempt another = new Attempt(new Secret(1, 2, 3, 5).hash(), ATTEMPT.cutoff());
    assertThat(
            List.of(
                new Seals.Subject(BIRCH, 7, ATTEMPT, Kind.TRADE, Direction.IN, LEG),
                new Seals.Subject(ALDER, 8, ATTEMPT, Kind.TRADE, Direction.IN, LEG),
                new Seals.Subject(ALDER, 7, later, Kind.TRADE, Direction.IN, LEG),
                new Seals.Subject(ALDER, 7, another, Kind.TRADE, Direction.IN, LEG),
                new Seals.Subject(ALDER, 7, ATTEMPT, Kind.TRANSFER, Direction.IN, LEG),
                new Seals.Subject(ALDER, 7, ATTEMPT, Kind.TRADE, Direction.OUT, LEG),
                new Seals.Subject(
                    ALDER,
                    7,
                    ATTEMPT,
                    Kind.TRADE,
                    Direction.IN,
                    new Leg(Asset.of("EUR"), LEG.amount())),
                new Seals.Subject(
                    ALDER,
                    7,
                    ATTEMPT,
                    Kind.TRADE,
                    Direction.IN,
                    new Leg(LEG.asset(), new Amount(501)))))
        .allMatch(forged -> seals.open(seal, forged).isEmpty());
    assertThat(keyed(2).open(seal, PAID)).isEmpty();
  }

  @Test
  void noFlippedBitBlamesAnotherChild() {
    long bits = seals.seal(PAID, BIRCH).bits();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      assertThat(seals.open(new Seal(bits ^ 1L << bit), PAID)).isEmpty();
    }
  }

  @Test
  void onlyItsMakerReadsAViaOrAMemo() {
    Via expect = seals.via(ALDER, ATTEMPT.hash(), 0);
    Via lock = seals.via(ALDER, ATTEMPT.hash(), 9_000);
    Memo memo = seals.memo(ATTEMPT, LEG, ALDER, BIRCH);
    Seals.Match match = new Seals.Match(LEG, ALDER, BIRCH);

    assertThat(seals.holderOf(expect, ATTEMPT, Direction.IN)).isEqualTo(ALDER);
    assertThat(seals.holderOf(lock, ATTEMPT, Direction.OUT)).isEqualTo(ALDER);
    assertThat(lock).as("the parent cannot see that one child has both").isNotEqualTo(expect);
    assertThat(seals.read(memo, ATTEMPT)).isEqualTo(match);
    assertThat(keyed(2).holderOf(lock, ATTEMPT, Direction.OUT)).isNotEqualTo(ALDER);
    assertThat(keyed(2).read(memo, ATTEMPT)).isNotEqualTo(match);
  }
}
