package org.tidewater.ledger.link;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.RunningDigest;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** All of a ledger's links, by neighbour. */
public final class Links {
  /** A message, in an outbox that may have just doubled. */
  private static final int MESSAGE_BYTES = 256;

  private final Map<LedgerName, Link> links = new LinkedHashMap<>();
  private final RunningDigest digest;
  private final List<Outbox> unchecked = new ArrayList<>();
  private final IntConsumer onMove = this::noteMove;
  private int[] moves = new int[2];
  private Outbox[] outboxes = new Outbox[2];
  private final Sealing sealing;
  private final Runnable fillBlanks;
  private long backlog;

  public Links(SortedSet<LedgerName> neighbours, RunningDigest digest, Seals seals) {
    this.digest = digest;
    this.sealing = new Sealing(seals, number -> outboxes[number].array());
    this.fillBlanks = sealing::fill;
    neighbours.forEach(this::add);
  }

  public void add(LedgerName neighbour) {
    int number = links.size();
    moves = number < moves.length ? moves : Arrays.copyOf(moves, 2 * number);
    Outbox outbox =
        new Outbox(
            more -> backlog += more,
            added -> {
              unchecked.add(added);
              noteMove(number);
            },
            fillBlanks);
    outboxes = number < outboxes.length ? outboxes : Arrays.copyOf(outboxes, 2 * number);
    outboxes[number] = outbox;
    links.put(neighbour, new Link(neighbour, number, digest, outbox, sealing, onMove));
  }

  private void noteMove(int number) {
    moves[number]++;
  }

  /**
   * Changes whenever that link does, so that a leader need not look at the rest. It is no state.
   */
  public int moves(int number) {
    return moves[number];
  }

  /** Completes what a command has sent, and folds that into the digest. */
  public void endCommand() {
    sealing.endCommand(digest);
  }

  /** Puts what an entry has sent under its checksums. */
  public void endEntry() {
    unchecked.forEach(Outbox::closeRun);
    unchecked.clear();
  }

  public @Nullable Link find(LedgerName name) {
    return links.get(name);
  }

  public Link get(LedgerName neighbour) {
    return requireNonNull(links.get(neighbour), "not a neighbour");
  }

  public int count() {
    return links.size();
  }

  public Collection<Link> all() {
    return Collections.unmodifiableCollection(links.values());
  }

  public long heapBytes() {
    return MESSAGE_BYTES * backlog;
  }

  public List<Section> sections() {
    return List.of(
        new Section("links", this::freeze, this::restore),
        Section.ofRecord(
            "cuts",
            StoredCuts.class,
            this::cuts,
            stored -> stored.links().forEach((name, cuts) -> get(name).restoreCuts(cuts))));
  }

  private record StoredCuts(Map<LedgerName, Link.Cuts> links) {}

  private StoredCuts cuts() {
    Map<LedgerName, Link.Cuts> all = new TreeMap<>();
    links.forEach((name, link) -> all.put(name, link.cuts()));
    all.values().removeIf(Link.Cuts.NONE::equals);
    return new StoredCuts(all);
  }

  private Frozen freeze() {
    List<Frozen> frozen = links.values().stream().map(Link::freeze).toList();
    return out -> out.writeList(frozen, Frozen::writeTo);
  }

  private void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      LedgerName name = LedgerName.read(in);
      Link link = find(name);
      if (link == null) {
        throw new MalformedException(
            "the snapshot has a link to " + name + ", which is not a configured neighbour");
      }
      link.restore(in);
    }
  }
}
