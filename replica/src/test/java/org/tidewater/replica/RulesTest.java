package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Rules;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;

class RulesTest {
  private static final Rules OTHER = new Rules(0xfeed);

  private final Rig rig = Rig.alone(3);

  @Test
  void aLogIsNotReplayedUnderOtherRules() {
    Machine first = rig.leader(Rig.CSD);
    Orders.write(rig, first, "a", 1);
    first.cutPower();
    LedgerConfig was = Rig.ledger(Rig.CSD);
    LedgerConfig changed =
        new LedgerConfig(
            was.name(),
            was.role(),
            was.securities(),
            was.cash(),
            was.otherRoot(),
            was.ladder(),
            was.limits(),
            OTHER);
    var replicas = List.of(Rig.replica(changed, Rig.hosts(Rig.CSD, 3)));
    Machine second = new Machine(rig, new HostConfig(first.config.id(), replicas, Rig.SMALL));
    second.disk = first.disk;

    assertThatThrownBy(second::start).hasMessageContaining("this release has " + OTHER);

    first.start();
    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(first.replica().inspect(), "a0")).isTrue();
  }

  @Test
  void norIsOneFollowed() {
    Machine follower = rig.followers(Rig.CSD).getFirst();
    Position last = new Position(follower.status().term(), follower.status().lastIndex());
    EntryBody body = new EntryBody();
    body.begin(OTHER, rig.wallMillis());
    body.add(new Command.Tick());
    EntryRun run =
        new EntryRun(last, List.of(new Entry(last.term(), last.index() + 1, body.finish())));
    PeerMessage append =
        new PeerMessage.Append(
            last.term(),
            run,
            last.index(),
            0,
            PeerMessage.Echo.NONE,
            new PeerMessage.Pulse(250, 150, false, false),
            PeerMessage.Briefing.NONE,
            true,
            false);

    assertThatThrownBy(() -> rig.forge(rig.leader(Rig.CSD), follower, append))
        .rootCause()
        .hasMessageContaining("written under the rules " + OTHER);
    assertThat(follower.status().lastIndex()).isEqualTo(last.index());
  }
}
