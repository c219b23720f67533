package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Loss;
import org.tidewater.ledger.view.OldInstructions;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Books that 0.5.0 stored after a rebuild, with every kind of doubt. The program in
 * experiments/epochs wrote them: "right" had settled under the ticket of "mistake", and so had
 * "unsent", which was not sent again.
 */
class OldQuarantineTest {
  private static final Path SAMPLES = Path.of("src/test/samples/0.5.0");
  private static final List<String> DOUBTED =
      List.of("in-backup", "amended", "internal", "dated", "move");
  private static final Result BOOKS_LOST = RebuildFixture.refused(Refusal.BOOKS_LOST);

  private final TestNetwork net = TestNetwork.standard();
  private final Map<String, Command.Instruct> sent = new LinkedHashMap<>();

  @Test
  void thoseInQuarantineBeginAnEpoch() throws IOException {
    open("in-quarantine");

    assertThat(beta().loss().epoch()).isPositive();
    assertThat(beta().loss().isRebuilt()).isTrue();
    assertThat(beta().loss().fromMillis()).isPositive().isLessThan(beta().loss().untilMillis());
    assertThat(sent.values()).allMatch(old -> net.applyAsSent("beta", old).equals(BOOKS_LOST));
    assertThatEveryDoubtEndsAndTheLegsCanBeClaimed();
  }

  @Test
  void inLaterOnesOnlyWhatIsStillInDoubtEnds() throws IOException {
    open("after-quarantine");

    assertThat(beta().loss()).isEqualTo(Loss.NONE);
    assertThatEveryDoubtEndsAndTheLegsCanBeClaimed();
    assertThat(lookUp("new").standing().cause()).isEqualTo(Standing.Cause.OTHER_SIDE);
  }

  @Test
  void thoseHalfwayThroughARebuildFinishItInANewEpoch() throws IOException {
    open("in-rebuild");
    net.apply("beta", new Rebuilding.BookMore(100));
    net.idle("beta", 1_000);

    assertThat(lookUp("in-backup").status()).isEqualTo(Status.LOST);
    assertThat(sent.values()).allMatch(old -> net.applyAsSent("beta", old).equals(BOOKS_LOST));
    assertThatTheLegsCanBeClaimed();
  }

  @Test
  void aSaleWithOneLegInSuspenseNeitherExpiresNorCanBeReleased() throws IOException {
    open("half-found");
    net.idle("beta", 700_000);

    assertThat(lookUp("sale").standing().cause()).isEqualTo(Standing.Cause.REBUILD);
    assertThat(net.apply("beta", new Control.Hold(CLIENT, new Reference("sale"), false)))
        .isEqualTo(RebuildFixture.refused(Refusal.PREDATES_LOSS));
  }

  private void assertThatEveryDoubtEndsAndTheLegsCanBeClaimed() {
    net.idle("beta", 1_000);
    assertThat(DOUBTED).extracting(one -> lookUp(one).status()).containsOnly(Status.LOST);
    assertThat(beta().proposals().waiting("", net.nowMillis)).isEmpty();
    assertThat(beta().oldInstructions()).isEqualTo(new OldInstructions(0, 2));

    assertThatTheLegsCanBeClaimed();
    assertThat(lookUp("mistake").status()).isIn(Status.LOST, Status.CANCELLED);
    assertThat(beta().oldInstructions()).isEqualTo(new OldInstructions(0, 0));
  }

  private void assertThatTheLegsCanBeClaimed() {
    assertThat(beta().rebuild().suspense().size()).isEqualTo(4);
    for (String settled : List.of("right", "unsent")) {
      RebuildFixture.assertSettled(net.apply("beta", new Command.Claim(sent.get(settled), true)));
    }
    net.restoreTwin("beta");

    assertThat(beta().rebuild().suspense().size()).isZero();
    assertThat(
            List.of(
                net.balance("beta", SHARE),
                net.holding("beta", LostSpanFixture.OTHER, SHARE).balance().units(),
                net.balance("beta", EURO)))
        .containsExactly(1L, 40L, 590L);
  }

  private void open(String sample) throws IOException {
    ByteReader in = new ByteReader(Files.readAllBytes(SAMPLES.resolve(sample)));
    net.goBack("beta", in.readList(ByteReader::readBytes));
    in.readList(from -> (Command.Instruct) CommandCodec.read(from))
        .forEach(one -> sent.put(one.reference().value(), one));
    net.nowMillis = beta().nowMillis();
    net.restoreTwin("beta");
  }

  private Instruction lookUp(String reference) {
    return beta().lookUp(CLIENT, new Reference(reference));
  }

  private Ledger beta() {
    return net.ledgers.get("beta");
  }
}
