package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.view.Events;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One client's outcomes, numbered from 1 without gaps. */
final class History {
  private static final long FNV_PRIME = 0x100000001B3L;

  private final NavigableMap<Long, Page> pages = new TreeMap<>();
  private final EventIndex byReference = new EventIndex();
  private final EventIndex byHash = new EventIndex();
  private long firstKept = 1;
  private long nextEvent = 1;

  long nextEvent() {
    return nextEvent;
  }

  long size() {
    return nextEvent - firstKept;
  }

  void add(Instruction outcome) {
    if (pages.isEmpty() || pages.lastEntry().getValue().isFull()) {
      pages.put(nextEvent, new Page(nextEvent));
    }
    pages.lastEntry().getValue().add(outcome);
    index(outcome);
  }

  private void index(Instruction outcome) {
    byReference.add(digest(outcome.reference()), nextEvent, firstKept);
    if (outcome.hash() != null) {
      byHash.add(digest(outcome.hash()), nextEvent, firstKept);
    }
    nextEvent++;
  }

  @Nullable Instruction find(Reference reference) {
    long found =
        byReference.find(
            digest(reference),
            event -> event >= firstKept && get(event).reference().equals(reference));
    return found == 0 ? null : get(found);
  }

  boolean anyMatch(HashLock hash, Predicate<Instruction> test) {
    return byHash.find(
            digest(hash),
            event -> event >= firstKept && hash.equals(get(event).hash()) && test.test(get(event)))
        != 0;
  }

  Events after(long cursor, int limit) {
    long last = nextEvent - 1;
    if (cursor < firstKept - 1) {
      return new Events(List.of(), true, last);
    }
    List<Instruction> outcomes = new ArrayList<>();
    for (long seen = cursor; seen < last && outcomes.size() < limit; seen++) {
      outcomes.add(get(seen + 1));
    }
    return new Events(outcomes, false, last);
  }

  private Instruction get(long event) {
    return requireNonNull(pages.floorEntry(event)).getValue().get(event);
  }

  /** Drops the oldest pages that hold nothing as late as the given time. */
  void forgetBefore(long millis) {
    while (!pages.isEmpty() && pages.firstEntry().getValue().lastRelevantMillis() < millis) {
      firstKept = pages.pollFirstEntry().getValue().nextEvent();
    }
  }

  /** Wider than {@code String.hashCode}, whose collisions are common among similar references. */
  private static long digest(Reference reference) {
    long digest = 0;
    for (int i = 0; i < reference.value().length(); i++) {
      digest = (digest ^ reference.value().charAt(i)) * FNV_PRIME;
    }
    return digest;
  }

  private static long digest(HashLock hash) {
    return hash.word0() ^ hash.word1() ^ hash.word2() ^ hash.word3();
  }

  void write(ByteWriter out, List<byte[]> chunks) {
    out.writeLong(firstKept).writeInt(pages.size());
    pages.values().forEach(page -> chunks.add(page.chunk()));
  }

  void restore(ByteReader in, Iterator<byte[]> chunks) {
    firstKept = in.readLong();
    nextEvent = firstKept;
    for (int left = in.readInt(); left > 0; left--) {
      Page page = new Page(nextEvent);
      pages.put(page.firstEvent(), page);
      page.restore(chunks.next(), this::index);
    }
  }
}
