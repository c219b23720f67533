package org.tidewater.server.translate;

import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LockPage;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Pages of open instructions and of locks as the API shows them, and their cursors. */
public final class Listings {
  private static final int INSTRUCTION_CURSOR_VERSION = 2;
  private static final int LOCK_CURSOR_VERSION = 1;
  private static final Stage[] STAGES = Stage.values();

  private Listings() {}

  public static InstructionPage instructions(
      OpenInstructions page, long nowMillis, Consistency consistency) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (Stage stage : STAGES) {
      counts.put(Json.name(stage), page.counts().getOrDefault(stage, 0));
    }
    return new InstructionPage(
        new ConvertedList<>(
            page.rows(), row -> InstructionViews.state(row.client(), row.instruction(), nowMillis)),
        counts,
        page.carried() == 0 ? null : page.carried(),
        cursor(INSTRUCTION_CURSOR_VERSION, page.next(), Listings::write),
        consistency);
  }

  private static void write(OpenInstructions.Cursor cursor, ByteWriter out) {
    out.writeList(cursor.urgent(), (mark, _) -> out.writeLong(mark));
    out.writeNullable(
        cursor.after(),
        (place, _) -> {
          place.client().write(out.writeLong(place.deadlineMillis()));
          place.reference().write(out);
        });
  }

  public static OpenInstructions.Cursor instructionCursor(String text) {
    return place(
        INSTRUCTION_CURSOR_VERSION,
        text,
        in ->
            new OpenInstructions.Cursor(
                in.readList(ByteReader::readLong),
                in.readNullable(_ ->
                    new OpenInstructions.Place(
                        in.readLong(), ClientId.read(in), Reference.read(in)))));
  }

  public static LockPage locks(Locks page, Consistency consistency) {
    return new LockPage(
        consistency,
        new ConvertedList<>(page.rows(), Listings::lock),
        cursor(
            LOCK_CURSOR_VERSION,
            page.next(),
            (place, out) -> {
              place.account().write(out);
              place.asset().write(out);
              place.attempt().write(out);
            }));
  }

  public static Locks.Place lockCursor(String text) {
    return place(
        LOCK_CURSOR_VERSION,
        text,
        in -> new Locks.Place(AccountPath.read(in), Asset.read(in), Attempt.read(in)));
  }

  private static LockPage.Lock lock(Locks.Row row) {
    Locks.Place place = row.place();

    return new LockPage.Lock(
        place.account().value(),
        place.asset().code(),
        Decimals.format(place.asset(), row.amount().units()),
        place.attempt().hash().equals(Locks.HIDDEN) && row.client() == null
            ? null
            : place.attempt().hash().toString(),
        Instant.ofEpochMilli(place.attempt().cutoff().epochMillis()),
        Instant.ofEpochMilli(row.dueMillis()),
        row.client() == null ? null : row.client().value(),
        row.reference() == null ? null : row.reference().value());
  }

  private static <P> @Nullable String cursor(
      int version, @Nullable P place, BiConsumer<P, ByteWriter> encoder) {
    if (place == null) {
      return null;
    }
    ByteWriter out = new ByteWriter().writeByte(version);
    encoder.accept(place, out);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
  }

  private static <P> P place(int version, String cursor, Function<ByteReader, P> decoder) {
    try {
      ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(cursor));
      in.expectVersion(version, "the cursor");
      P place = in.read(decoder);
      in.expectEnd();
      return place;
    } catch (MalformedException | IllegalArgumentException e) {
      throw new IllegalArgumentException("must be the last page's next", e);
    }
  }
}
