package org.tidewater.replica.start;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.operate.Protection.Finding;
import org.tidewater.replica.start.Word.Weight;

/** Every word that a neighbour can give, against what must hold of its weight. */
class EveryWordTest {
  private static boolean bit(int bits, int place) {
    return (bits >> place & 1) == 1;
  }

  static Stream<Word.Tag> tags() {
    return Stream.of(Finding.values())
        .flatMap(finding ->
            IntStream.range(0, 4).mapToObj(n -> new Word.Tag(finding, bit(n, 0), bit(n, 1))));
  }

  static Stream<Word.Link> links() {
    return IntStream.range(0, 32)
        .mapToObj(n -> new Word.Link(bit(n, 0), bit(n, 1), bit(n, 2), bit(n, 3), bit(n, 4)));
  }

  @ParameterizedTest
  @MethodSource("tags")
  void onlyTheLastTagConfirmsAndOnlyAnAcceptedLossOutweighsALaterOne(Word.Tag tag) {
    Set<Word.Tag> fatal =
        Set.of(
            new Word.Tag(Finding.UNKNOWN, false, false),
            new Word.Tag(Finding.UNKNOWN, false, true),
            new Word.Tag(Finding.FORGOTTEN, false, true));
    Weight weight = StartRule.weigh(tag);

    assertThat(weight == Weight.CONFIRMS).isEqualTo(tag.finding() == Finding.CURRENT);
    assertThat(weight == Weight.DISPROVES).isEqualTo(fatal.contains(tag));
  }

  @ParameterizedTest
  @CsvSource({
    "-1, false, PROVES_NOTHING",
    "-1, true, PROVES_NOTHING",
    "0, false, DISPROVES",
    "0, true, CONFIRMS",
    "1, false, DISPROVES",
    "1, true, DISPROVES"
  })
  void aBookmarkCountsUnlessItsHistoryWasGivenUp(int erasAhead, boolean reached, Weight weight) {
    assertThat(StartRule.weigh(new Word.Bookmark(erasAhead, reached))).isEqualTo(weight);
  }

  @ParameterizedTest
  @MethodSource("links")
  void noGapIsPassedOverAndNoChildStopsALedger(Word.Link link) {
    Weight weight = StartRule.weigh(link);

    assertThat(weight == Weight.CONFIRMS)
        .isEqualTo(link.witness() && !link.wentBack() && !link.gap());
    if (!link.gap()) {
      assertThat(weight).isIn(Weight.CONFIRMS, Weight.PROVES_NOTHING);
    } else if (!link.parent()) {
      assertThat(weight).isEqualTo(Weight.DISPUTES);
    } else {
      assertThat(weight)
          .isEqualTo(link.serving() && !link.witness() ? Weight.DOUBTS : Weight.DISPROVES);
    }
  }
}
