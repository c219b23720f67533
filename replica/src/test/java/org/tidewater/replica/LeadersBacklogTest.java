package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.wire.PeerMessage;

/** As many large entries as a leader may have in flight commit at once, and another waits. */
class LeadersBacklogTest {
  private static final int IN_FLIGHT = 8;

  private final Rig rig = new Rig(1, 3, new Tuning(32_768, 1 << 20, 64, 2_000), Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final List<Answer<List<Result>>> answers = new ArrayList<>();
  private long lastInFlight;

  @BeforeEach
  void commitThemAtOnce() {
    long startMillis = rig.nowMillis + 1;
    lastInFlight = leader.status().lastIndex() + IN_FLIGHT;
    rig.drop = frame -> frame.to().equals(leader);
    for (int batch = 0; batch <= IN_FLIGHT; batch++) {
      String stem = "an-account-of-batch-" + batch + "-";
      leader
          .replica()
          .submit(
              IntStream.range(0, 60).<Command.Request>mapToObj(i -> Orders.open(stem + i)).toList(),
              answers::add);
      rig.run(6);
    }
    assertThat(leader.status().lastIndex()).isEqualTo(lastInFlight);
    rig.drop = _ -> false;
    rig.sentSince(startMillis).stream()
        .filter(frame -> frame.to().equals(leader))
        .forEach(Rig.Sent::deliver);
  }

  @Test
  void theNextIsProposedBeforeTheyAreAllApplied() {
    rig.runUntil(() -> leader.status().lastIndex() > lastInFlight);

    assertThat(leader.status().appliedIndex()).isLessThan(lastInFlight);
  }

  @Test
  void aFollowerThatHasAppliedThemFirstNeedNotBeAskedAgain() {
    rig.drop = frame -> frame.is(PeerMessage.Check.class);

    rig.runUntil(() -> answers.size() >= IN_FLIGHT - 1);

    assertThat(answers).allMatch(Answer.Ok.class::isInstance);
  }
}
