package org.tidewater.ledger.migration;

import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/** Open instructions, and all the places in which they wait. */
final class OldParties {
  /** A trade, a transfer of securities and one of cash. */
  private static final int ROUTES = 3;

  private static final int KEY_BYTES = 16;
  private static final long FIRST_WINDOW = 8_000;
  private static final long PARTS_A_TURN = 1_024;

  /** What a crowd of version 2 did not say of those in it. */
  private record Start(int route, long dueMillis) {}

  private final UntaggedBooks books;
  private final long nowMillis;
  private final MessageDigest privateTerms = Sha256.newDigest();
  private final Map<Long, Start> starts = new TreeMap<>();

  // Before version 3, books did not say when an EXPECT was sent. These count as sent now.
  private final List<Long> askingForSecurities = new ArrayList<>();
  private final List<Long> askingForCash = new ArrayList<>();
  private final List<Long> askingWithPriority = new ArrayList<>();

  OldParties(UntaggedBooks books, long nowMillis) {
    this.books = books;
    this.nowMillis = nowMillis;
  }

  void split() {
    books.section("instructions", old -> old.bytes(Long.BYTES).list(() -> instruction(old)));
    books.section("waiting-lines", OldWaitingLines::copy);
    books.section("pause-key", this::pauseKey);
    books.sectionSince(2, "waking-pace", old -> old.bytes(Long.BYTES));
    books.sectionSince(3, "lulls", OldWaitingLines::copyLulls);
    books.section("stranded", old -> old.list(Long.BYTES).list(Long.BYTES));
    if (books.version == 1) {
      var _ = books.in.readRaw(64); // An earlier kind of pace.
    }
    books.sectionSince(2, "pacer", old -> old.bytes(4 * Long.BYTES + 3 * Integer.BYTES + 1));
    books.section("retries", OldParties::retries);
    books.section("no-room-in-securities", old -> crowdedOut(old, askingForSecurities));
    books.section("no-room-in-cash", old -> crowdedOut(old, askingForCash));
    books.sectionSince(2, "crowds", this::crowds);
    books.sectionSince(3, "starting-pace", old -> old.bytes(Long.BYTES));
    books.section("stalls", this::stalls);
    books.sectionSince(3, "payers", OldParties::payers);
    books.sectionSince(3, "headroom", old -> old.bytes(2 * Long.BYTES));
  }

  private void instruction(Transcript old) {
    OldInstruction one = OldInstruction.read(old.in(), old.version());
    boolean isWatched = old.version() < 3 && noteWaits(one);
    ByteWriter row = new ByteWriter();
    one.write(row, isWatched ? nowMillis : one.restsUntilMillis());
    byte[] bytes = row.toArray();
    privateTerms.update(bytes);
    old.out().writeRaw(bytes, 0, bytes.length);
  }

  /** Returns whether it has asked with a priority, and so is watched for a stall. */
  private boolean noteWaits(OldInstruction one) {
    OldOrder order = one.order();
    long expiryMillis = books.config.ladder().expiryMillis(new Deadline(order.deadlineMillis()));
    int route = order.isTrade() ? 0 : order.cash() == null ? 1 : 2;
    starts.put(one.number(), new Start(route, (nowMillis + expiryMillis) / 2));
    if (!one.mayHaveAskedLate()) {
      return false;
    }
    if (nowMillis > one.timeline().instructedMillis()) {
      boolean getsSecurities = order.receives() && order.securities() != null;
      (getsSecurities ? askingForSecurities : askingForCash).add(one.number());
    }
    return one.priority() > 0
        && order.isTrade()
        && !one.shadowed()
        && askingWithPriority.add(one.number());
  }

  /**
   * Books of version 1 have no key for pauses, and a restore has no random bits. So the key is a
   * digest of what never leaves the ledger: whoever could work it out knows the split already.
   */
  private void pauseKey(Transcript old) {
    byte[] none = new byte[KEY_BYTES];
    byte[] key = old.version() == 1 ? none : old.in().readRaw(KEY_BYTES);

    old.out().writeRaw(Arrays.equals(key, none) ? privateTerms.digest() : key, 0, KEY_BYTES);
    old.bytesSince(2, Long.BYTES);
  }

  private static void retries(Transcript old) {
    old.out().writeLong(old.in().readLong() * (old.version() < 3 ? PARTS_A_TURN : 1));
    old.bytesSince(3, Long.BYTES);
  }

  private static void crowdedOut(Transcript old, List<Long> asking) {
    if (old.version() < 3) {
      List<Long> waiting = old.version() == 1 ? List.of() : old.in().readList(ByteReader::readLong);
      Set<Long> asked = new TreeSet<>(asking);
      old.writeNumbers(waiting.stream().filter(number -> !asked.contains(number)).toList());
      old.writeNumbers(asking);
    } else {
      old.list(Long.BYTES).list(Long.BYTES);
    }
    old.bytesSince(3, Long.BYTES);
  }

  private void crowds(Transcript old) {
    if (old.version() == 2) {
      splitCrowd(old);
      return;
    }
    for (int route = 0; route < ROUTES; route++) {
      old.bytes(7 * Long.BYTES + 1).list(2 * Long.BYTES);
    }
  }

  /** Version 2 has one crowd for all routes, which becomes that of trades. */
  private void splitCrowd(Transcript old) {
    old.bytes(5 * Long.BYTES + 1).skip(Long.BYTES).bytes(2 * Long.BYTES);
    List<Long> waiting = old.in().readList(ByteReader::readLong);
    for (int route = 0; route < ROUTES; route++) {
      if (route > 0) {
        old.out().writeLong(FIRST_WINDOW);
        old.zeros(4 * Long.BYTES).out().writeBoolean(true).writeLong(0).writeLong(0);
      }
      int own = route;
      old.out()
          .writeList(
              waiting.stream().filter(number -> start(number).route() == own).toList(),
              (number, to) -> to.writeLong(start(number).dueMillis()).writeLong(number));
    }
  }

  private Start start(long number) {
    return requireNonNull(starts.get(number));
  }

  private void stalls(Transcript old) {
    if (old.version() == 3) {
      old.bytes(2 * Long.BYTES).list(3 * Long.BYTES);
      return;
    }
    long dueMillis = nowMillis + books.config.ladder().hopMillis();
    old.out().writeLong(Long.MAX_VALUE).writeLong(0);
    old.out()
        .writeList(
            askingWithPriority,
            (number, to) -> to.writeLong(number).writeLong(nowMillis).writeLong(dueMillis));
  }

  private static void payers(Transcript old) {
    for (int route = 0; route < ROUTES; route++) {
      old.bytes(7 * Long.BYTES + 1).list(Long.BYTES).list(2 * Long.BYTES);
    }
  }
}
