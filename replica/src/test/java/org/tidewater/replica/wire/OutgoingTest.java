package org.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;

class OutgoingTest {
  @Test
  void aBurstForANeighbourLeavesInShortPacketsAndInOrder() {
    Outgoing outgoing = new Outgoing();
    Route route =
        outgoing.route(
            new LedgerName("child"), 0, new LedgerName("parent"), List.of(new HostId("parent-0")));
    List<Frame> frames = new ArrayList<>();
    for (int nonce = 0; nonce < 5_000; nonce++) {
      frames.add(new LinkFrame.Synced(nonce, 0));
      route.send(0, frames.getLast());
    }
    List<byte[]> packets = new ArrayList<>();
    outgoing.releaseEarly((_, all) -> packets.addAll(all));

    assertThat(packets).allMatch(packet -> packet.length < 10_000);
    assertThat(packets).flatMap(PacketCodec::decode).map(Envelope::frame).isEqualTo(frames);
  }
}
