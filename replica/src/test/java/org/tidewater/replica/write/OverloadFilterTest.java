package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.log.Requests;

class OverloadFilterTest {
  private static final Result PUT_OFF = new Result.Refused(Refusal.OVERLOADED, Field.NONE);

  private final List<Command.Open> requests =
      Stream.of("a", "b", "c").map(AccountPath::new).map(Command.Open::new).toList();
  private final List<List<? extends Command.Request>> logged = new ArrayList<>();
  private final List<Answer<List<Result>>> answers = new ArrayList<>();
  private int catchUps;

  @Test
  void onlyTheOthersAreLoggedAndResultsKeepTheirPlaces() {
    submit(0, 2);

    assertThat(logged).containsExactly(List.of(requests.get(1)));
    assertThat(answers).containsExactly(new Answer.Ok<>(List.of(PUT_OFF, Result.DONE, PUT_OFF)));
  }

  @Test
  void aBatchThatIsAllPutOffCostsNoEntry() {
    submit(0, 1, 2);

    assertThat(logged).isEmpty();
    assertThat(catchUps).isOne();
    assertThat(answers).containsExactly(new Answer.Ok<>(List.of(PUT_OFF, PUT_OFF, PUT_OFF)));
  }

  @Test
  void whatWasEncodedAheadIsLoggedAsIfOnlyTheOthersHadBeenSent() {
    List<Command.Open> unequal =
        Stream.of("a", "bbbb", "cc", "ddddd", "eee")
            .map(AccountPath::new)
            .map(Command.Open::new)
            .toList();

    submit(Requests.encodeAhead(unequal), 0, 3);
    submit(logged.getFirst(), 1);

    assertThat(bytes(logged.get(0)))
        .isEqualTo(bytes(List.of(unequal.get(1), unequal.get(2), unequal.get(4))));
    assertThat(bytes(logged.get(1))).isEqualTo(bytes(List.of(unequal.get(1), unequal.get(4))));
  }

  private static byte[] bytes(List<? extends Command.Request> requests) {
    ByteWriter out = new ByteWriter();
    Requests.of(requests).write(out);
    return out.toArray();
  }

  private void submit(int... places) {
    submit(requests, places);
  }

  private void submit(List<? extends Command.Request> requests, int... places) {
    BitSet putOff = new BitSet();
    IntStream.of(places).forEach(putOff::set);
    OverloadFilter.split(
        putOff,
        requests,
        _ -> PUT_OFF,
        answers::add,
        done -> {
          catchUps++;
          done.accept(new Answer.Ok<>(List.of()));
        },
        (rest, done) -> {
          logged.add(rest);
          done.accept(new Answer.Ok<>(Collections.nCopies(rest.size(), Result.DONE)));
        });
  }
}
