package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;

/** The corners of restoring. The simulator's test of the same name has the main cases. */
class RestoreTest {
  private final Rig rig = Orders.funded(Rig.network(1));

  @Test
  void theGapIsCountedOnEachLink() throws IOException {
    byte[] backup = backUp(Rig.SELLER);
    Link before = rig.leader(Rig.SELLER).replica().inspect().links().get(Rig.CSD);
    long sent = before.sent();
    long received = before.received();
    trade();
    var gap = new Command.Compared(Rig.CSD, before.sent() - sent, before.received() - received);

    restore(Rig.SELLER, backup);
    rig.run(5_000);

    assertThat(recovery(Rig.SELLER).comparison(Rig.CSD))
        .isEqualTo(gap)
        .matches(Command.Compared::isGap);
    assertThat(rig.submit(rig.leader(Rig.SELLER), new Command.ClearAlarms(Revision.ANY)))
        .isEqualTo(Rig.failed(Failure.WITHHELD));
  }

  @Test
  void aSurvivingDiskWinsOverTheBackup() throws IOException {
    byte[] backup = backUp(Rig.SELLER);
    trade();
    for (Machine machine : rig.followers(Rig.SELLER)) {
      machine.restartWith(restored(Rig.SELLER, backup));
    }
    rig.assertAgreed(Rig.SELLER);
    assertThat(recovery(Rig.SELLER).isServing()).isTrue();
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
  }

  @Test
  void aRestoredParentThatIsBehindCannotConfirmItsChild() throws IOException {
    byte[] child = backUp(Rig.SELLER);
    byte[] parent = backUp(Rig.CSD);
    rig.run(2_000);
    restore(Rig.SELLER, child);
    restore(Rig.CSD, parent);
    rig.run(10_000);
    assertThat(recovery(Rig.CSD).stage()).isEqualTo(Recovery.Stage.BEHIND);
    assertThat(recovery(Rig.SELLER).stage()).isEqualTo(Recovery.Stage.CONFIRMING);
  }

  /** At the backup the seller has used its link to the depository, and the buyer has not. */
  @ParameterizedTest
  @ValueSource(strings = {"seller", "buyer"})
  void aChildThatStartsOnEmptyDisksConfirmsNothing(String name) throws IOException {
    LedgerName emptied = new LedgerName(name);
    byte[] backup = backUp(Rig.CSD);
    trade();
    // The other root would show the gap at once.
    rig.drop = frame -> frame.is(LinkFrame.class) && frame.from().ledger().equals(Rig.RESERVE);
    rig.group(Rig.SELLER).forEach(Machine::kill);
    rig.group(Rig.BUYER).forEach(Machine::kill);

    restore(Rig.CSD, backup);
    rig.group(emptied).forEach(machine -> machine.restartWith(new MemoryDisk()));
    rig.run(10_000);

    assertThat(recovery(Rig.CSD).isUnwitnessed(emptied)).isTrue();
  }

  @Test
  void aCancelThatNoNeighbourSawIsNotUndoneIntoASettlement() throws IOException {
    Orders.expectInVain(rig, Rig.SELLER, "waiting", 600_000);
    restore(Rig.SELLER, backUp(Rig.SELLER));
    rig.run(5_000);
    LedgerReader books = rig.leader(Rig.SELLER).replica().inspect();
    assertThat(books.recovery().isServing()).isTrue();
    assertThat(books.lookUp(Orders.DESK, new Reference("waiting")).status()).isEqualTo(Status.LOST);
  }

  @Test
  void noDeskCanReleaseWhatASupervisorMayHaveHeld() throws IOException {
    Grant before = desk("before", "a");
    rig.commit(rig.leader(Rig.SELLER), new Access.Issue(before));
    Split shares = Split.of(Orders.SHARE, new Amount(1), Orders.MAIN);
    Deadline deadline = new Deadline(rig.wallMillis() + 600_000);
    Order order = new Order.Settle(Side.RECEIVE, shares, null, deadline, Scope.NETWORK, 0, null);
    Reference reference = new Reference("waiting");
    rig.commit(
        rig.leader(Rig.SELLER),
        new Command.Instruct(before.client(), reference, order, new Secret(1, 1, 1, 1)));
    restore(Rig.SELLER, backUp(Rig.SELLER));
    rig.run(5_000);

    Grant after = desk("after", "b");
    rig.commit(rig.leader(Rig.SELLER), new Access.Issue(after));
    var release = new Access.Signed(after, new Control.Hold(after.client(), reference, false));
    rig.submit(rig.leader(Rig.SELLER), release);
    rig.run(5_000);

    LedgerReader books = rig.leader(Rig.SELLER).replica().inspect();
    assertThat(books.lookUp(after.client(), reference).status()).isEqualTo(Status.LOST);
  }

  private static Grant desk(String name, String digit) {
    return new Grant(
        new CredentialName(name),
        new ClientId("narrow"),
        Rights.TRADER,
        new Subtree(Orders.MAIN),
        digit.repeat(64));
  }

  @Test
  void aChildsWordShutsOnlyItsOwnLink() {
    Machine root = rig.leader(Rig.CSD);
    Machine liar = rig.leader(Rig.BUYER);
    rig.drop = frame -> frame.is(LinkFrame.Positions.class) && frame.from().equals(liar);
    say(liar, root, new LinkFrame.Resume(9_999, 9_999, false, 0));
    rig.run(1);
    var enquiry =
        (LinkFrame.Enquiry)
            rig.sentSince(rig.nowMillis - 1).stream()
                .filter(frame -> frame.is(LinkFrame.Enquiry.class))
                .findFirst()
                .orElseThrow()
                .content();
    say(liar, root, new LinkFrame.Positions(enquiry.nonce(), 9_999, 0, true));
    rig.run(100);

    rig.commit(root, new Command.ClearAlarms(Revision.ANY));
    assertThat(root.replica().inspect().health(0).alarms()).containsOnlyKeys(Alarm.CHILD_AHEAD);
    Orders.expectInVain(rig, Rig.SELLER, "heard", 600_000);
    Orders.expectInVain(rig, Rig.BUYER, "unheard", 600_000);
    rig.run(1_000);
    assertThat(root.replica().inspect().recordsOf(Rig.SELLER)).isOne();
    assertThat(root.replica().inspect().recordsOf(Rig.BUYER)).isZero();

    rig.commit(root, new Command.Restrict(Rig.BUYER, false, Revision.ANY));
    trade();
  }

  @Test
  void aChildThatIsResumedWhileStillAheadIsShutAgain() {
    Machine root = rig.leader(Rig.CSD);
    Machine child = rig.leader(Rig.BUYER);
    rig.drop = frame -> frame.is(LinkFrame.Positions.class) && frame.from().equals(child);
    say(child, root, new LinkFrame.Resume(9_999, 9_999, false, 0));
    claimToHaveSentMore(child, root);

    rig.commit(root, new Command.Restrict(Rig.BUYER, false, Revision.ANY));
    say(child, root, new LinkFrame.Resume(0, 0, false, 0));
    claimToHaveSentMore(child, root);

    assertThat(root.replica().inspect().health(0).alarms()).containsKey(Alarm.CHILD_AHEAD);
  }

  /** Answers the enquiry that follows, if one does. */
  private void claimToHaveSentMore(Machine child, Machine parent) {
    rig.run(1);
    for (var frame : List.copyOf(rig.sentSince(rig.nowMillis - 1))) {
      if (frame.content() instanceof LinkFrame.Enquiry enquiry) {
        say(child, parent, new LinkFrame.Positions(enquiry.nonce(), 0, 9_999, true));
      }
    }
    rig.run(100);
  }

  @Test
  void noDamageToABackupGoesUnnoticed() throws IOException {
    byte[] backup = backUp(Rig.SELLER);
    read(backup).verify();
    for (int at = 0; at < backup.length; at++) {
      byte[] flipped = backup.clone();
      flipped[at] ^= 1;
      byte[] shortened = Arrays.copyOf(backup, at);
      assertThatThrownBy(() -> read(flipped).verify()).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> read(shortened).verify()).hasMessageContaining("cut short");
    }
    backup[Integer.BYTES] = 99;
    assertThatThrownBy(() -> read(backup)).hasMessageContaining("version 99");
  }

  @Test
  void aDiskWithDataIsNotOverwritten() throws IOException {
    BackupReader backup = read(backUp(Rig.SELLER));
    assertThatThrownBy(() -> backup.restore(Rig.ledger(Rig.SELLER), rig.leader(Rig.SELLER).disk))
        .hasMessageContaining("already has data");
  }

  private void trade() {
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
    rig.run(2_000);
  }

  private static void say(Machine from, Machine to, LinkFrame frame) {
    Envelope envelope = new Envelope(to.ledger(), from.ledger(), from.status().replica(), frame);
    to.receive(from.config.id(), PacketCodec.encode(List.of(envelope)));
  }

  private Recovery recovery(LedgerName ledger) {
    return rig.leader(ledger).replica().inspect().recovery();
  }

  private byte[] backUp(LedgerName ledger) throws IOException {
    rig.run(2_000);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Rig.<Backup>valueOf(rig.await(rig.followers(ledger).getFirst().replica()::backUp)).writeTo(out);
    return out.toByteArray();
  }

  private void restore(LedgerName ledger, byte[] backup) throws IOException {
    for (Machine machine : rig.group(ledger)) {
      machine.restartWith(restored(ledger, backup));
    }
  }

  private static MemoryDisk restored(LedgerName ledger, byte[] backup) throws IOException {
    MemoryDisk disk = new MemoryDisk();
    read(backup).restore(Rig.ledger(ledger), disk);
    return disk;
  }

  private static BackupReader read(byte[] backup) throws IOException {
    return new BackupReader(new ByteArrayInputStream(backup));
  }
}
