package org.tidewater.rigs.scenario.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.protocol.value.Tree;

/** A few rounds of the scenario's attacks. */
class TimingLeakTest {
  private static final int ROUNDS = 6;

  @Test
  void withoutThePauseTheAttackerNamesTheCredit() {
    Score score = play(Attack.UNDEFENDED, Tree.SECURITIES);
    assertThat(score.lastCredit()).isGreaterThan(0.95);
    assertThat(score.named()).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @CsvSource({
    "WATCH, SECURITIES",
    "WATCH, CASH",
    "TINY, SECURITIES",
    "DELAY, CASH",
    "FUNDS, SECURITIES",
    "HELD, SECURITIES",
    "HELD, CASH",
    "NOTES, SECURITIES",
    "LATE, SECURITIES",
    "LATE, CASH",
    "ECHO, SECURITIES",
    "ECHO, CASH"
  })
  void withItNoTestTellsShortDesksFromFundedOnes(Attack attack, Tree tree) {
    assertThat(play(attack, tree).best(attack)).isLessThanOrEqualTo(0.25);
  }

  @Test
  @ExpectedToFail(value = "pause-hides-little", withExceptions = AssertionError.class)
  void norWhenDeadlinesAreNear() {
    assertThat(play(Attack.URGENT, Tree.SECURITIES).best(Attack.URGENT)).isLessThanOrEqualTo(0.25);
  }

  @Test
  @ExpectedToFail(value = "notes-show-lateness", withExceptions = AssertionError.class)
  void norFromBuyersThatWaitedForTheirSellers() {
    assertThat(play(Attack.NOTES, Tree.CASH).best(Attack.NOTES)).isLessThanOrEqualTo(0.25);
  }

  @Test
  @ExpectedToFail(value = "notes-show-lateness", withExceptions = AssertionError.class)
  void norFromSellersThatWaitedForTheirBuyers() {
    assertThat(play(Attack.EXPECTS, Tree.SECURITIES).best(Attack.EXPECTS))
        .isLessThanOrEqualTo(0.25);
  }

  @Test
  void butTheCreditsDoNotTellThoseApart() {
    assertThat(play(Attack.NOTES, Tree.CASH).bestByCredits()).isLessThanOrEqualTo(0.25);
  }

  @Test
  void aNoteThatFollowsEachFundingCreditIsSeen() {
    assertThat(play(Attack.CHATTY, Tree.CASH).lastCredit()).isGreaterThan(0.95);
  }

  @Test
  void withoutThePauseALateLockPointsToItsCredit() {
    assertThat(play(Attack.LATE_UNDEFENDED, Tree.CASH).lastCredit()).isGreaterThan(0.95);
  }

  @Test
  void theLastNoteTellsALateTradeFromAPromptOne() {
    assertThat(play(Attack.PROMPT, Tree.CASH).lastNote()).isGreaterThan(0.9);
  }

  private static Score play(Attack attack, Tree tree) {
    List<Sighting> sightings =
        LongStream.range(0, ROUNDS)
            .parallel()
            .mapToObj(seed -> new Round(attack, tree, seed).play())
            .flatMap(List::stream)
            .toList();
    assertThat(sightings).hasSize(ROUNDS * Round.DESKS);
    return Score.of(sightings);
  }
}
