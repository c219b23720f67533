package org.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Requests;
import org.tidewater.replica.log.Vote;

class PacketCodecTest {
  private static final LedgerName BANK = new LedgerName("bank");
  private static final LedgerName FUND = new LedgerName("fund");
  private static final CoverTag TAG = new CoverTag(11);

  private static Stream<Frame> keepers(Position position, EntryRun run) {
    byte[] sealed = {7, 8};
    var base = new KeptRun.Base(position, List.of(new KeptRun.Bundle(1, 2)), sealed);
    var kept = new KeptRun(TAG, sealed, KeptRun.Status.BROKEN, true, 4, position, run.last(), base);
    return Stream.of(
        new KeeperFrame.Survey(1),
        new KeeperFrame.Close(1, TAG, true),
        new KeeperFrame.Holdings(1, kept, null, true, 2),
        new KeeperFrame.Open(TAG, 1, CoverTag.NONE, sealed, position, true),
        new KeeperFrame.Append(TAG, 1, run, 2, true, 3),
        new KeeperFrame.Kept(TAG, 1, 2, KeeperFrame.Verdict.GAP, 3, 4, true, 5),
        new KeeperFrame.Put(TAG, 1, 2, 3, sealed),
        new KeeperFrame.Rebase(TAG, 1, base),
        new KeeperFrame.Stored(1, 2, true),
        new KeeperFrame.ReadPart(1, TAG, 2, 3),
        new KeeperFrame.ReadEntries(1, TAG, position),
        new KeeperFrame.Part(1, sealed),
        new KeeperFrame.Entries(1, run),
        new KeeperFrame.Missing(1, KeeperFrame.Lack.FORKED));
  }

  static List<Envelope> oneOfEach() {
    Position position = new Position(2, 3);
    Requests requests = Requests.of(List.of(new Command.ClearAlarms(Revision.ANY)));
    EntryRun run = new EntryRun(position, List.of(new Entry(2, 4, new byte[] {5})));
    PeerMessage.Echo echo = new PeerMessage.Echo(3, 4);
    Stream<Frame> peers =
        Stream.of(
                new PeerMessage.Append(
                    1,
                    run,
                    2,
                    1,
                    echo,
                    new PeerMessage.Pulse(5, 6, true, false),
                    new PeerMessage.Briefing(
                        OptionalLong.of(8),
                        OptionalLong.of(9),
                        OptionalLong.empty(),
                        true,
                        false,
                        true),
                    true,
                    false),
                new PeerMessage.Appended(1, 2, echo, 5, 6, true, false, true, 7, 80, 100),
                new PeerMessage.Mismatch(1, 2, 5, echo, 6),
                new PeerMessage.Doubt(2),
                new PeerMessage.Invitation(3, true),
                new PeerMessage.VoteRequest(true, 1, position, 2, 3),
                new PeerMessage.VoteReply(false, 1, true, 2),
                new PeerMessage.Forward(1, 5, 2, 4, 3, requests),
                new PeerMessage.Gap(5),
                new PeerMessage.StopWanted(7),
                new PeerMessage.Cleared(6, 0, true),
                new PeerMessage.OnDisk(position),
                new PeerMessage.Check(PeerMessage.Check.Kind.KEPT, 9, position, -8),
                new PeerMessage.Digest(new Position(3, 9), -7, true),
                new PeerMessage.Overloaded(1, 2),
                new PeerMessage.BarrierRequest(1, Set.of(Tree.CASH), Scope.internal(2), false),
                new PeerMessage.Barrier(1, 2, 3),
                new PeerMessage.Outward(FUND, 1, LinkFrame.Probe.ECHO),
                new PeerMessage.Inward(FUND, 1, new Frame.Detoured(2, LinkFrame.Probe.CHOSEN)),
                new PeerMessage.PageRequest(new Extent(Series.LASTING, 1, 2)),
                new PeerMessage.PageRun(
                    Series.POSTINGS, 1, List.of(new byte[] {2}, new byte[] {3})),
                new PeerMessage.CopyRequest(1, position, 4),
                new PeerMessage.CopyPart(1, 2, 3, 4, new byte[] {5}))
            .map(message -> new Frame.Peer(9, message));
    Stream<Frame> others =
        Stream.of(
            new Frame.Hello(
                new Epoch(1, 5),
                new Epoch(2, 6),
                3,
                true,
                new ReplicaStanding(
                    4,
                    position,
                    Vote.NOBODY,
                    false,
                    new Position(2, 7),
                    true,
                    9,
                    TAG,
                    Losses.NONE,
                    null,
                    Vote.NOBODY,
                    false)),
            new LinkFrame.Swap(1, TAG, CoverTag.BLANK),
            new LinkFrame.Swapped(2, TAG),
            new LinkFrame.Messages(
                1, 2, List.of(new Message.Wanted(new Secret(1, 2, 3, 4).hash()))),
            new LinkFrame.TimeQuery(1),
            new LinkFrame.Time(1, 2, new LinkFrame.Descent(3, 4, 5)),
            new Frame.Detoured(2, LinkFrame.Probe.CALL),
            new LinkFrame.Resume(1, 2, true, 3),
            new LinkFrame.Sync(Tree.CASH, 1, Scope.internal(1)),
            new LinkFrame.Enquiry(1, false),
            new LinkFrame.Positions(1, 2, 3, true),
            new LinkFrame.Synced(1, 2));
    return Stream.concat(Stream.concat(peers, others), keepers(position, run))
        .map(frame -> new Envelope(BANK, frame instanceof LinkFrame ? FUND : BANK, 1, frame))
        .toList();
  }

  @Test
  void aReadThatClimbsToTheRootSaysSo() {
    var sync = new LinkFrame.Sync(Tree.SECURITIES, 1, Scope.NETWORK, true);
    var barrier = new PeerMessage.BarrierRequest(1, Set.of(Tree.CASH), Scope.NETWORK, true);
    List<Envelope> packet =
        List.of(
            new Envelope(BANK, FUND, 2, sync),
            new Envelope(BANK, BANK, 2, new Frame.Peer(1, barrier)));

    assertThat(PacketCodec.decode(PacketCodec.encode(packet))).isEqualTo(packet);
  }

  @Test
  void framesThatNoStoredPacketHasYetComeBackTheSame() {
    Position position = new Position(2, 3);
    var standing =
        new ReplicaStanding(
            4, position, 1, true, position, false, 9, TAG, Losses.NONE, null, 2, true);
    Stream<Frame> peers =
        Stream.of(
                new PeerMessage.Sounding(3, PeerMessage.Sounding.Step.ECHO, 77),
                new PeerMessage.Appended(
                    1, 2, PeerMessage.Echo.NONE, 5, 6, true, false, true, 7, 80, 45),
                new PeerMessage.Forgotten(2),
                new PeerMessage.Reminded(2, List.of()),
                new PeerMessage.Terms(1, true, new PeerMessage.Terms.Pledge(2, position, 3), 4, 5))
            .map(message -> new Frame.Peer(9, message));
    List<Envelope> sent =
        Stream.concat(
                peers,
                Stream.of(new Frame.Hello(new Epoch(1, 2), Epoch.UNKNOWN, 3, true, standing)))
            .map(frame -> new Envelope(BANK, BANK, 1, frame))
            .toList();

    assertThat(PacketCodec.decode(PacketCodec.encode(sent))).isEqualTo(sent);
  }

  @Test
  void soDoThoseThatAFollowerPassesOn() {
    Position position = new Position(2, 3);
    var append = (PeerMessage.Append) ((Frame.Peer) oneOfEach().getFirst().frame()).message();
    var kept = new KeeperFrame.Kept(TAG, 1, 2, KeeperFrame.Verdict.HELD, 3, 4, true, 5);
    List<Envelope> sent =
        Stream.of(
                new PeerMessage.ForPeer(2, 7, position, append),
                new PeerMessage.Passed(1, 8, append),
                new PeerMessage.ForKeeper(
                    position, new KeeperFrame.Append(TAG, 1, append.run(), 2, true, 3)),
                new PeerMessage.FromKeeper(kept),
                new PeerMessage.BaseWanted(4, TAG, 5, 6, new byte[] {7}),
                new PeerMessage.BaseNews(
                    4, PeerMessage.BaseNews.Step.STORED, position, new byte[] {8}))
            .map(message -> new Envelope(BANK, BANK, 1, new Frame.Peer(9, message)))
            .toList();

    assertThat(PacketCodec.decode(PacketCodec.encode(sent)))
        .usingRecursiveComparison()
        .isEqualTo(sent);
  }

  @Test
  void everyFrameSurvivesARoundTrip() {
    assertThat(PacketCodec.decode(PacketCodec.encode(oneOfEach())))
        .usingRecursiveComparison()
        .isEqualTo(oneOfEach());
  }

  @Test
  void theEncodingThatNeighboursRelyOnIsFixed() {
    byte[] packet =
        PacketCodec.encode(
            List.of(new Envelope(BANK, FUND, 2, new LinkFrame.Sync(Tree.CASH, 7, Scope.NETWORK))));
    assertThat(HexFormat.of().formatHex(packet))
        .isEqualTo(
            "04" + "0000000462616e6b" + "010000000466756e64" + "02" + "0501000000000000000700");
  }

  @Test
  void anotherVersionIsRefusedByName() {
    assertThatThrownBy(() -> PacketCodec.decode(new byte[] {1}))
        .hasMessage("a packet has version 1, not 4");
  }

  @Test
  void damagedPacketsAreMalformedOrDecodeToSomethingThatEncodesAsLong() {
    Random random = new Random(1);
    byte[] sound = PacketCodec.encode(oneOfEach());
    int malformed = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] packet =
          Arrays.copyOf(sound, i % 2 == 0 ? sound.length : 1 + random.nextInt(sound.length));
      packet[random.nextInt(packet.length)] = (byte) random.nextInt();
      try {
        assertThat(PacketCodec.encode(PacketCodec.decode(packet))).hasSameSizeAs(packet);
      } catch (MalformedException e) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(10_000, 49_000);
  }
}
