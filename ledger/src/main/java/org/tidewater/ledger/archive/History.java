package org.tidewater.ledger.archive;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Events;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/** One client's outcomes, numbered from 1 without gaps. */
final class History {
  /** A run of events ends once its blocks weigh this much, for they are decoded whole. */
  private static final int MAX_BLOCK_WEIGHT = 1_000;

  private final NavigableMap<Long, Page> pages = new TreeMap<>();

  /** The full pages, in the order in which they may be forgotten. */
  private final NavigableSet<Page> byRelevance =
      new TreeSet<>(comparingLong(Page::lastRelevantMillis).thenComparingLong(Page::firstEvent));

  private final EventIndex byReference = new EventIndex(this::isKept);
  private final EventIndex byHash = new EventIndex(this::isKept);
  private final MessageDigest sha256 = Sha256.newDigest();
  private @Nullable Page filling;

  /** Every event from this one on is kept. Earlier pages stay only for a far deadline. */
  private long firstUnbroken = 1;

  private long nextEvent = 1;
  private long weight;

  long nextEvent() {
    return nextEvent;
  }

  long weight() {
    return weight;
  }

  void add(Instruction outcome) {
    Page page = filling != null ? filling : new Page(nextEvent);
    page.add(outcome);
    file(page);
    index(outcome);
    nextEvent++;
  }

  private void file(Page page) {
    pages.put(page.firstEvent(), page);
    filling = page.isFull() ? null : page;
    if (page.isFull()) {
      byRelevance.add(page);
    }
  }

  private void index(Instruction outcome) {
    weight += outcome.order().weight();
    byReference.add(digest(outcome.reference()::write), outcome.event());
    // One ticket can be cancelled any number of times, and every look-up would pass them all.
    if (outcome.hash() != null && (heldSecret(outcome) || outcome.status() != Status.CANCELLED)) {
      byHash.add(digest(outcome.hash()::write), outcome.event());
    }
  }

  @Nullable Instruction find(Reference reference) {
    long found =
        byReference.find(
            digest(reference::write), event -> get(event).reference().equals(reference));
    return found == 0 ? null : get(found);
  }

  boolean hasPlayed(HashLock hash, boolean holdsSecret) {
    return byHash.find(
            digest(hash::write),
            event -> hash.equals(get(event).hash()) && heldSecret(get(event)) == holdsSecret)
        != 0;
  }

  private static boolean heldSecret(Instruction past) {
    return past.order() instanceof Order.Settle settle && settle.holdsSecret();
  }

  Events after(long cursor, int limit) {
    long last = nextEvent - 1;
    if (cursor < firstUnbroken - 1) {
      return new Events(List.of(), true, last);
    }
    List<Instruction> outcomes = new ArrayList<>();
    int blockWeight = 0;
    for (long seen = cursor;
        seen < last && outcomes.size() < limit && blockWeight < MAX_BLOCK_WEIGHT;
        seen++) {
      outcomes.add(get(seen + 1));
      int itsWeight = outcomes.getLast().order().weight();
      blockWeight += itsWeight > 1 ? itsWeight : 0;
    }
    return new Events(outcomes, false, last);
  }

  private Instruction get(long event) {
    return requireNonNull(pages.floorEntry(event)).getValue().get(event);
  }

  private boolean isKept(long event) {
    if (event >= firstUnbroken) {
      return true;
    }
    Map.Entry<Long, Page> page = pages.floorEntry(event);
    return page != null && event < page.getValue().nextEvent();
  }

  /** Drops every page that holds nothing as late as the given time, wherever it lies. */
  void forgetBefore(long millis) {
    while (!byRelevance.isEmpty() && byRelevance.first().lastRelevantMillis() < millis) {
      forget(byRelevance.removeFirst());
    }
    if (filling != null && filling.lastRelevantMillis() < millis) {
      forget(filling);
      filling = null;
    }
  }

  private void forget(Page page) {
    pages.remove(page.firstEvent());
    weight -= page.weight();
    firstUnbroken = Math.max(firstUnbroken, page.nextEvent());
  }

  /** Clients choose the keys, and could make thousands collide under a simpler function. */
  private long digest(Consumer<ByteWriter> key) {
    ByteWriter bytes = new ByteWriter(64);
    key.accept(bytes);
    sha256.update(bytes.view());
    return ByteBuffer.wrap(sha256.digest()).getLong();
  }

  void write(ByteWriter out, List<byte[]> chunks) {
    out.writeLong(firstUnbroken).writeLong(nextEvent).writeInt(pages.size());
    for (Page page : pages.values()) {
      out.writeLong(page.firstEvent());
      chunks.add(page.chunk());
    }
  }

  void restore(ByteReader in, Iterator<byte[]> chunks) {
    firstUnbroken = in.readLong();
    nextEvent = in.readLong();
    for (int left = in.readInt(); left > 0; left--) {
      Page page = new Page(in.readLong());
      pages.put(page.firstEvent(), page);
      page.restore(chunks.next(), this::index);
      file(page);
    }
  }
}
