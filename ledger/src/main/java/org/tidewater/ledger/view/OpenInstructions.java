package org.tidewater.ledger.view;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/**
 * One page of the instructions that have no outcome yet, exceptions first.
 *
 * @param counts of all that the query matches, whichever stages it asks for
 * @param carried how many of the scheduled ones have missed a cut-off
 * @param next the cursor of the next page, or null on the last
 */
public record OpenInstructions(
    List<Row> rows, Map<Stage, Integer> counts, int carried, @Nullable Cursor next) {
  /** Most urgent first. */
  public enum Stage {
    OVERDUE,
    SHORT,
    HELD,
    PENDING,
    LOCKED,
    SCHEDULED
  }

  /** Orders instructions by their stage when they were read, and then by their deadline. */
  public record Urgency(Stage stage, long deadlineMillis, Place place)
      implements Comparable<Urgency> {
    private static final Comparator<Urgency> ORDER =
        Comparator.comparing(Urgency::stage)
            .thenComparingLong(Urgency::deadlineMillis)
            .thenComparing(Urgency::place);

    @Override
    public int compareTo(Urgency other) {
      return ORDER.compare(this, other);
    }
  }

  /** An instruction as it was when it was read. */
  public record Row(Urgency urgency, Instruction instruction) {
    /** The order within a page. */
    public static final Comparator<Row> ORDER = Comparator.comparing(Row::urgency);

    public Stage stage() {
      return urgency.stage();
    }

    public Place place() {
      return urgency.place();
    }

    public ClientId client() {
      return place().client();
    }
  }

  /**
   * An instruction's place, which never changes. It is made of the instruction's own terms, so it
   * counts no others.
   */
  public record Place(long deadlineMillis, ClientId client, Reference reference)
      implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::deadlineMillis)
            .thenComparing(Place::client)
            .thenComparing(Place::reference);

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }

    /** A short name for it. It is a digest, so no client can choose a reference that shares it. */
    public long mark() {
      ByteWriter name = new ByteWriter();
      client.write(name);
      reference.write(name);
      return new ByteReader(Sha256.newDigest().digest(name.toArray())).readLong();
    }
  }

  /**
   * Which instructions have been listed, in terms that no change of stage can alter. A listing
   * starts with its most urgent rows, which the cursor names one by one, and then goes by place.
   *
   * @param urgent the {@link Place#mark} of each row that was listed out of its place
   * @param after the last place that was reached, or null while the urgent rows are being listed
   */
  public record Cursor(List<Long> urgent, @Nullable Place after) {
    /** Each takes 11 characters of a URL. */
    public static final int MAX_URGENT = 100;

    public static final Cursor START = new Cursor(List.of(), null);

    public Cursor {
      if (urgent.size() > MAX_URGENT) {
        throw new IllegalArgumentException("a cursor names at most " + MAX_URGENT + " rows");
      }
    }
  }

  /**
   * Asks for a page. A filter that is null lets everything through.
   *
   * @param viewer sees an instruction only if it covers all of its accounts
   * @param account an instruction matches if any of its accounts is at or under this one
   * @param limit a block counts by its weight
   * @param matched lets through only those by name that are matched, or only those that are not
   */
  public record Query(
      Subtree viewer,
      Set<Stage> stages,
      @Nullable AccountPath account,
      @Nullable Asset asset,
      @Nullable Side side,
      @Nullable ClientId client,
      @Nullable Cursor after,
      int limit,
      @Nullable Boolean matched) {
    public Query(
        Subtree viewer,
        Set<Stage> stages,
        @Nullable AccountPath account,
        @Nullable Asset asset,
        @Nullable Side side,
        @Nullable ClientId client,
        @Nullable Cursor after,
        int limit) {
      this(viewer, stages, account, asset, side, client, after, limit, null);
    }
  }
}
