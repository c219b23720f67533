package org.tidewater.rigs.meter.roots;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.node.StandIn;

/**
 * The leader of a root's child, which speaks the real protocol over TLS on a hub's beat. It commits
 * nothing, and so acknowledges at once. All but {@link #tell} runs on its loop.
 */
final class MockChild {
  private static final int BEAT_MILLIS = 6;
  private static final int WINDOW = 65_536;
  private static final int BATCH = 1_024;

  private final LedgerName name;
  private final LedgerName root;
  private final BiConsumer<MockChild, Message> listener;
  private final Queue<Message> outbox = new ConcurrentLinkedQueue<>();
  private final Queue<LinkFrame.Messages> unacknowledged = new ArrayDeque<>();
  private final Hasher hasher = new Hasher();
  private volatile @Nullable StandIn own;
  private @Nullable HostId rootLeader;
  private long sent;
  private long acknowledged;
  private long received;
  private long told;

  MockChild(LedgerName name, LedgerName root, BiConsumer<MockChild, Message> listener) {
    this.name = name;
    this.root = root;
    this.listener = listener;
  }

  LedgerName name() {
    return name;
  }

  void tell(Message message) {
    outbox.add(message);
  }

  /** Takes the place of its three processes, before the root starts. The first one leads. */
  List<StandIn> listen(LocalNetwork network, EventLoop loop, Consumer<Throwable> onFailure)
      throws IOException {
    List<StandIn> all = new ArrayList<>();
    for (NodeProcess process : network.processesOf(name)) {
      Path config = process.home().resolve(NetworkFolder.CONFIG);
      all.add(StandIn.listen(config, loop, all.isEmpty() ? this::take : (_, _) -> {}, onFailure));
    }
    own = all.getFirst();
    var _ = loop.executor().scheduleAtFixedRate(this::beat, 0, BEAT_MILLIS, TimeUnit.MILLISECONDS);
    return all;
  }

  private void take(HostId from, byte[] packet) {
    rootLeader = from;
    for (Envelope envelope : PacketCodec.decode(packet)) {
      switch (envelope.frame()) {
        case LinkFrame.Resume resume -> {
          if (resume.wantsReply()) {
            send(new LinkFrame.Resume(received, received, false, resume.mark()));
          }
          unacknowledged.stream().filter(frame -> end(frame) > resume.held()).forEach(this::send);
        }
        case LinkFrame.Enquiry enquiry ->
            send(new LinkFrame.Positions(enquiry.nonce(), received, 0, true));
        case LinkFrame.Messages frame -> take(frame);
        default -> {}
      }
    }
  }

  private void take(LinkFrame.Messages frame) {
    acknowledged = Math.max(acknowledged, frame.acknowledged());
    while (!unacknowledged.isEmpty() && end(unacknowledged.element()) <= acknowledged) {
      unacknowledged.remove();
    }
    long position = frame.firstPosition();
    for (Message message : MessageRun.of(frame.messages()).decode(hasher)) {
      if (position++ == received + 1) {
        received++;
        listener.accept(this, requireNonNull(message));
      }
    }
  }

  private static long end(LinkFrame.Messages frame) {
    return frame.firstPosition() + frame.messages().size() - 1;
  }

  private void beat() {
    while (rootLeader != null
        && (told < received || (!outbox.isEmpty() && sent - acknowledged < WINDOW - BATCH))) {
      List<Message> batch = new ArrayList<>();
      while (batch.size() < BATCH && !outbox.isEmpty()) {
        batch.add(outbox.remove());
      }
      LinkFrame.Messages frame = new LinkFrame.Messages(received, sent + 1, MessageRun.of(batch));
      unacknowledged.add(frame);
      send(frame);
      told = received;
      sent += batch.size();
    }
  }

  private void send(LinkFrame frame) {
    byte[] packet = PacketCodec.encode(List.of(new Envelope(root, name, 0, frame)));
    requireNonNull(own).network().send(requireNonNull(rootLeader), packet);
  }
}
