package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;

class CarrierTest {
  /** A deposed leader's head may name an index at which the carrier now has another entry. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "1, 0, false", "0, 1, false"})
  void itFillsInOnlyIfItHasTheHeadsLastEntry(int otherTerm, int further, boolean passes) {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine carrier = rig.followers(Rig.CSD).getFirst();
    int spare = rig.followers(Rig.CSD).getLast().status().replica();
    rig.commit(leader, Orders.open("a"));
    rig.settled();
    PeerMessage.Append append =
        rig.sent.stream()
            .filter(sent -> sent.to() == carrier && sent.is(PeerMessage.Append.class))
            .map(sent -> (PeerMessage.Append) sent.peerMessage())
            .filter(one -> !one.run().entries().isEmpty())
            .toList()
            .getLast();
    Position last = append.run().last();

    rig.forge(
        leader,
        carrier,
        new PeerMessage.ForPeer(
            spare,
            0,
            new Position(last.term() + otherTerm, last.index() + further),
            append.with(EntryRun.emptyAfter(append.run().previous()))));
    rig.run(5);

    assertThat(rig.sent.stream().anyMatch(sent -> sent.is(PeerMessage.Passed.class)))
        .isEqualTo(passes);
  }
}
