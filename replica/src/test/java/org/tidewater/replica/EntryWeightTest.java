package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.replica.log.EntryWeight;
import org.tidewater.replica.log.Requests;

class EntryWeightTest {
  private final Ledger ledger = new Ledger(Rig.ledger(Rig.SELLER));

  @Test
  void aControlOfNoOpenInstructionMayNameABlockThatIsNotYetApplied() {
    assertThat(isFullAfterCancels(9, true)).isFalse();
    assertThat(isFullAfterCancels(10, true)).isTrue();
    assertThat(isFullAfterCancels(10_000, false)).isFalse();
  }

  private boolean isFullAfterCancels(int count, boolean blocksInFlight) {
    EntryWeight weight = new EntryWeight(ledger.scales(), blocksInFlight);
    IntStream.range(0, count)
        .mapToObj(n -> new Command.Cancel(new ClientId("desk"), new Reference("b" + n)))
        .forEach(cancel -> weight.add(Requests.of(List.of(cancel))));
    return weight.isFull();
  }
}
