package org.tidewater.ledger.feed;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Shortfalls;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.matching.Allegements;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Change;
import org.tidewater.ledger.view.Events;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * At the end of each log entry, looks at what the entry has touched, and tells each client that has
 * asked what is new. The rest of the ledger only says where to look.
 */
public final class Feeds {
  /** All feeds together keep this much, or that part of the memory limit if it is less. */
  private static final long MOST_BYTES = 64 << 20;

  private static final int PARTS_OF_MEMORY = 16;

  /** What the feeds ask of the ledger's instructions. */
  public interface Books {
    /** With any near miss that its client may see. */
    @Nullable Instruction lookUp(ClientId client, Reference reference, Abridgement abridgement);

    /** Has the instruction in this slot {@linkplain #touch touched}. */
    void touch(int party);

    /** Has all whose views may have changed under them touched, in later entries. */
    void touchAllSoon();

    Allegements allegements();
  }

  private record Key(ClientId client, Reference reference) {}

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Credentials credentials;
  private final Books books;
  private final ByteWriter scratch = new ByteWriter();
  private final Map<String, Feed> feeds = new TreeMap<>();
  private int feedsOn;
  private long added;
  private long digest;

  /** As of the last entry's end. */
  private long heapBytes;

  // Only within an entry.
  private final Set<Key> touched = new LinkedHashSet<>();
  private final Map<Long, Allegements.Stir> stirred = new LinkedHashMap<>();

  public Feeds(Context context, Book book, Archive archive, Credentials credentials, Books books) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.credentials = credentials;
    this.books = books;
  }

  /** False for almost every ledger, which then pays nothing more. */
  public boolean isOn() {
    return feedsOn > 0;
  }

  public boolean isOnFor(ClientId client) {
    Feed feed = feeds.get(client.value());
    return feed != null && feed.isOn;
  }

  /** This instruction's status may have changed. */
  public void touch(ClientId client, Reference reference) {
    touched.add(new Key(client, reference));
  }

  public Result change(Command.Watch request) {
    Feed feed = feeds.get(request.client().value());
    if (feed == null && !request.isOn()) {
      return Result.DONE;
    }
    Feed known = feeds.computeIfAbsent(request.client().value(), _ -> new Feed());
    return known.revision.guard(
        request.revision(),
        request.isOn() == known.isOn,
        Field.CHANGES_REVISION,
        () -> {
          known.revision = known.revision.next();
          if (request.isOn() != known.isOn) {
            turn(request.client(), known);
          }
        });
  }

  private void turn(ClientId client, Feed feed) {
    if (feed.isOn) {
      feed.breakOff(0);
    }
    feed.isOn = !feed.isOn;
    feed.lastEvent = archive.events().after(client, 0, 0).last();
    added++; // A stream of a feed that has stopped must end.
    recount();
  }

  private void recount() {
    feedsOn = (int) feeds.values().stream().filter(feed -> feed.isOn).count();
    heapBytes = feeds.values().stream().mapToLong(Feed::heapBytes).sum();
    books.allegements().listen(isOn() ? stir -> stirred.putIfAbsent(stir.id(), stir) : null);
  }

  public void endEntry() {
    if (isOn()) {
      tellAll();
    }
    touched.clear();
    stirred.clear();
  }

  private void tellAll() {
    long base = archive.events().base();
    for (Feed feed : feeds.values()) {
      if (feed.last() < base) {
        feed.breakOff(base); // Books that were lost may have given out the next numbers.
        added++;
      }
    }
    stirred.values().forEach(this::tellOfAllegement);
    touched.forEach(one -> tellOfStatus(one.client(), one.reference()));
    long mostBytes =
        Math.min(MOST_BYTES, context.limits().memoryBytes() / PARTS_OF_MEMORY) / feedsOn;
    heapBytes = 0;
    feeds.forEach((client, feed) -> {
      if (feed.isOn) {
        tellOfOutcomes(new ClientId(client), feed);
        feed.trimTo(mostBytes);
      }
      heapBytes += feed.heapBytes();
    });
  }

  /** Allegements belong to no account, so no desk hears of them. */
  private void tellOfAllegement(Allegements.Stir first) {
    Allegement now = books.allegements().find(first.pair(), first.id());
    if (first.comes() != (now != null)) {
      return; // It came and went, or went and came, within the entry.
    }
    Allegement told = now != null ? now : books.allegements().viewOf(first);
    feeds.forEach((client, feed) -> {
      if (feed.isOn && credentials.subtreeOf(new ClientId(client)).isWhole()) {
        ChangeCodec.write(context.nowMillis(), told, now == null, scratch);
        add(feed);
      }
    });
    books.allegements().partiesLike(first).forEach(books::touch);
    books.touchAllSoon();
  }

  private void tellOfStatus(ClientId client, Reference reference) {
    Feed feed = requireNonNull(feeds.get(client.value()));
    Instruction brief = feed.isOn ? books.lookUp(client, reference, Abridgement.BRIEF) : null;
    if (brief != null && brief.standing() != null && feed.isNews(reference, markOf(brief))) {
      Instruction whole =
          brief.order().weight() == 1
              ? brief
              : requireNonNull(books.lookUp(client, reference, Abridgement.NONE));
      ChangeCodec.write(
          context.nowMillis(),
          new Shortfalls(book.freeBalances()).explain(whole),
          feed.notePartsOf(whole),
          scratch);
      add(feed);
    }
  }

  /** A checksum of what a desk may have to act on. Attempts come and go, and are no news. */
  private static int markOf(Instruction view) {
    Standing standing = requireNonNull(view.standing());
    Standing.Cause cause =
        switch (standing.cause()) {
          case PAUSE, NETWORK -> Standing.Cause.OTHER_SIDE;
          default -> standing.cause();
        };
    ByteWriter out =
        new ByteWriter()
            .writeEnum(cause)
            .writeBoolean(standing.held())
            .writeByte(standing.priority())
            .writeInt(standing.schedule() == null ? 0 : standing.schedule().failedDay())
            .writeBoolean(view.cancelRequested())
            .writeInt(view.order().amendment());
    if (view.order().reallocation() > 0) {
      out.writeInt(view.order().reallocation());
    }
    Match match = view.match();
    if (match != null) {
      out.writeBoolean(match.isMatched())
          .writeBoolean(match.counterpartyCancels())
          .writeLong(match.nearest() == null ? 0 : match.nearest().allegement().id());
    }
    Match.Parts parts = view.parts();
    if (parts != null && !parts.settled().isEmpty()) {
      out.writeInt(parts.settled().size());
    }
    return Damage.checksum(out.toArray(), 0, out.size());
  }

  private void tellOfOutcomes(ClientId client, Feed feed) {
    while (true) {
      Events events = archive.events().after(client, feed.lastEvent, Integer.MAX_VALUE);
      if (events.expired()) {
        feed.breakOff(0);
        feed.lastEvent = events.last();
      }
      for (Instruction outcome : events.outcomes()) {
        ChangeCodec.write(context.nowMillis(), outcome, feed.notePartsOf(outcome), scratch);
        feed.forget(outcome.reference());
        feed.lastEvent = outcome.event();
        add(feed);
      }
      if (feed.lastEvent >= events.last()) {
        return;
      }
    }
  }

  private void add(Feed feed) {
    digest = 31 * digest + feed.add(scratch.toArray());
    added++;
    scratch.clear();
  }

  public Change.Page after(ClientId client, long cursor, int limit) {
    return requireNonNullElse(feeds.get(client.value()), new Feed()).after(cursor, limit);
  }

  /** Grows with every change of any feed. */
  public long added() {
    return added;
  }

  /** Of all that the feeds have been told. */
  public long digest() {
    return digest;
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** It must be restored after the allegements, which would otherwise all seem to come. */
  public Section section() {
    return new Section("feeds", this::freeze, this::restore);
  }

  /** It must be restored after {@link #section}. */
  public Section partsSection() {
    return Section.flat(
        "parts-told",
        out -> feeds.values().forEach(feed -> feed.writePartsTold(out)),
        in -> {
          feeds.values().forEach(feed -> feed.readPartsTold(in));
          recount();
        });
  }

  private Frozen freeze() {
    List<Frozen> parts = new ArrayList<>();
    parts.add(Frozen.copyOf(out -> out.writeLong(added).writeLong(digest).writeInt(feeds.size())));
    feeds.forEach(
        (client, feed) -> parts.add(Frozen.inOrder(out -> out.writeString(client), feed.freeze())));
    return Frozen.inOrder(parts.toArray(Frozen[]::new));
  }

  private void restore(ByteReader in) {
    added = in.readLong();
    digest = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      feeds.put(in.readString(), Feed.read(in));
    }
    recount();
  }
}
