package org.tidewater.ledger.gazette;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Keeps the bulletins that are in force, and passes each on to every ledger below. Those in the
 * securities tree hear from their parent there. The cash root hears from the depository, and tells
 * the banks all but the instruments. It gives them all back to a depository that has been rebuilt.
 * Hearing one again, or out of order, does no harm.
 */
public final class Gazette {
  private static final int PIECE_BYTES = Message.Published.WORDS * Long.BYTES;
  private static final int MOST_PIECES = 1_024;

  /** An entry of the map, its key and its array's header. */
  private static final int BULLETIN_BYTES = 80;

  /** More than a full list takes, even if each instrument came alone. */
  private static final long MOST_BYTES = 64 << 20;

  private final Context context;
  private final Links links;
  private final Predicate<LedgerName> holdsSecuritiesHere;
  private final @Nullable LedgerName source;
  private final TidyingPace pace = new TidyingPace();

  /** By edition, each in whole pieces. */
  private final NavigableMap<Long, byte[]> bulletins = new TreeMap<>();

  /** The edition up to which each reader has been sent all. */
  private final Map<LedgerName, Long> told = new TreeMap<>();

  private final ByteWriter arriving = new ByteWriter();
  private long arrivingEdition;

  // These two follow from the rest, and are not stored.
  private int linksTold;
  private long bytes;

  public Gazette(Context context, Links links, Predicate<LedgerName> holdsSecuritiesHere) {
    this.context = context;
    this.links = links;
    this.holdsSecuritiesHere = holdsSecuritiesHere;
    LedgerConfig config = context.config();
    Branch branch =
        requireNonNull(config.securities() != null ? config.securities() : config.cash());
    source =
        config.securities() == null && config.role().isRoot()
            ? config.otherRoot()
            : branch.parent();
  }

  /** Editions follow the clock, so a depository that has lost its last still gives a later one. */
  void publish(Bulletin bulletin) {
    ByteWriter out = new ByteWriter();
    bulletin.write(out);
    take(
        Math.max(context.nowMillis(), bulletins.isEmpty() ? 1 : bulletins.lastKey() + 1),
        Arrays.copyOf(out.toArray(), Math.ceilDiv(out.size(), PIECE_BYTES) * PIECE_BYTES));
  }

  /**
   * A link that was cut may lack a bulletin's first pieces. All is then sent again.
   *
   * @param lostUntilMillis when this ledger's last rebuild began, or 0
   */
  public void receive(Link sender, Message.Published piece, long lostUntilMillis) {
    if (source == null && sender.neighbour().equals(context.config().otherRoot())) {
      if (piece.edition() > lostUntilMillis) {
        // The cash root gives them back after its own rebuild too.
        if (bulletins.ceilingKey(piece.edition()) == null) {
          context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
        }
        return;
      }
    } else if (!sender.neighbour().equals(source)) {
      if (source == null || !context.config().trusts(sender.neighbour())) {
        context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      }
      return;
    }
    if (piece.piece() == 0) {
      arriving.clear();
      arrivingEdition = piece.edition();
    }
    if (piece.pieces() > MOST_PIECES || bytes > MOST_BYTES) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else if (piece.edition() == arrivingEdition
        && piece.piece() * PIECE_BYTES == arriving.size()) {
      piece.words().forEach(arriving::writeLong);
      if (piece.piece() == piece.pieces() - 1) {
        takeWhatArrived();
      }
    }
  }

  private void takeWhatArrived() {
    try {
      take(arrivingEdition, arriving.copy(0, arriving.size()));
    } catch (MalformedException _) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
    arriving.clear();
  }

  private void take(long edition, byte[] pieces) {
    Bulletin bulletin = decode(pieces);
    Rulebook before = context.rulebook();
    long replaced =
        switch (bulletin) {
          case BusinessCalendar _ -> before.calendarEdition();
          case Bulletin.Tolerances _ -> before.tolerancesEdition();
          case Bulletin.Listed _ -> 0;
        };
    if (edition < replaced || bulletins.putIfAbsent(edition, pieces) != null) {
      return;
    }
    bytes += sizeOf(pieces) - sizeOf(bulletins.remove(replaced));
    followFrom(edition);
    told.replaceAll((_, last) -> Math.min(last, edition - 1));
    linksTold = 0;
  }

  private void followFrom(long edition) {
    SortedMap<Long, Bulletin> later = new TreeMap<>();
    bulletins.tailMap(edition).forEach((number, pieces) -> later.put(number, decode(pieces)));
    context.follow(context.rulebook().with(later));
  }

  /** The rulebook has a second copy. */
  private static long sizeOf(byte @Nullable [] pieces) {
    return pieces == null ? 0 : BULLETIN_BYTES + 2L * pieces.length;
  }

  private static Bulletin decode(byte[] pieces) {
    return new ByteReader(pieces).read(Bulletin::read);
  }

  /** That neighbour may have lost what it was told. */
  public void forget(LedgerName neighbour) {
    told.remove(neighbour);
    if (neighbour.equals(source) && context.config().role().isRoot() && !bulletins.isEmpty()) {
      told.put(neighbour, 0L);
    }
    linksTold = 0;
  }

  public boolean hasNews() {
    return mayHaveNews() && links.all().stream().anyMatch(link -> newsFor(link) != null);
  }

  private boolean mayHaveNews() {
    return !bulletins.isEmpty() && linksTold != links.count();
  }

  private Map.@Nullable Entry<Long, byte[]> newsFor(Link link) {
    boolean reads =
        source == null
            || !context.config().trusts(link.neighbour())
            || told.containsKey(link.neighbour());
    return reads ? bulletins.higherEntry(told.getOrDefault(link.neighbour(), 0L)) : null;
  }

  public long nextTimerMillis() {
    return hasNews() ? pace.nextMillis(context.nowMillis(), context.nowMillis()) : Agenda.NEVER;
  }

  public void tellReaders() {
    if (!mayHaveNews() || !pace.allowsStep(context.nowMillis())) {
      return;
    }
    for (Link link : links.all()) {
      for (var news = newsFor(link); news != null; news = newsFor(link)) {
        if (!pace.step(context.nowMillis(), news.getValue().length / PIECE_BYTES)) {
          return;
        }
        told.put(link.neighbour(), news.getKey());
        if (link.neighbour().equals(source)) {
          told.remove(link.neighbour(), bulletins.lastKey());
        }
        if (concerns(link.neighbour(), news.getKey())) {
          send(link, news.getKey(), news.getValue());
        }
      }
    }
    linksTold = links.count();
  }

  private boolean concerns(LedgerName reader, long edition) {
    return edition == context.rulebook().calendarEdition()
        || edition == context.rulebook().tolerancesEdition()
        || reader.equals(context.config().otherRoot())
        || holdsSecuritiesHere.test(reader);
  }

  private static void send(Link link, long edition, byte[] bulletin) {
    ByteReader in = new ByteReader(bulletin);
    int pieces = bulletin.length / PIECE_BYTES;
    for (int piece = 0; piece < pieces; piece++) {
      link.send(
          new Message.Published(
              edition,
              piece,
              pieces,
              Stream.generate(in::readLong).limit(Message.Published.WORDS).toList()));
    }
  }

  public long heapBytes() {
    return bytes;
  }

  public Section section() {
    return Section.flat("gazette", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    out.writeInt(bulletins.size());
    bulletins.forEach((edition, pieces) -> out.writeLong(edition).writeBytes(pieces));
    out.writeInt(told.size());
    told.forEach((reader, edition) -> reader.write(out.writeLong(edition)));
    pace.write(out.writeLong(arrivingEdition).writeBytes(arriving.copy(0, arriving.size())));
  }

  private void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      bulletins.put(in.readLong(), in.readBytes());
    }
    bytes = bulletins.values().stream().mapToLong(Gazette::sizeOf).sum();
    followFrom(0);
    for (int left = in.readCount(); left > 0; left--) {
      long edition = in.readLong();
      told.put(LedgerName.read(in), edition);
    }
    arrivingEdition = in.readLong();
    byte[] arrived = in.readBytes();
    arriving.writeRaw(arrived, 0, arrived.length);
    pace.restore(in);
  }
}
