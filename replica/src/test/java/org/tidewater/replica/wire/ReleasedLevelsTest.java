package org.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Neighbours and keepers of different releases must understand each other, so a level that has been
 * released never changes. One that has not has no record here, and may change freely.
 */
class ReleasedLevelsTest {
  private static final Path RECORDS = Path.of("src/test/samples/levels");
  private static final int HIGHEST = Dialect.OF_THIS_RELEASE.highest();
  private static final int TRIALS = 200;
  private static final int BYTES = 400;

  /** A line for each type, from what its decoder makes of fixed inputs. */
  private static final List<String> TODAY =
      Stream.of(
              describe(
                  "message",
                  (tag, rest) -> {
                    ByteReader in = reader(new ByteWriter().writeInt(1).writeByte(tag), rest);
                    MessageRun run = MessageRun.read(in);
                    return in.remaining() + " " + Arrays.toString(run.decode(new Hasher()));
                  }),
              describe(
                  "link-frame",
                  (tag, rest) -> {
                    ByteReader in = new ByteReader(rest);
                    Object frame = LinkCodec.read(tag, in);
                    return frame + " " + in.remaining();
                  }),
              describe(
                  "keeper-frame",
                  (tag, rest) -> {
                    ByteReader in = reader(new ByteWriter().writeByte(tag), rest);
                    return KeeperCodec.read(in) + " " + in.remaining();
                  }),
              List.of(
                  "packet "
                      + HexFormat.of()
                          .formatHex(
                              PacketCodec.encode(
                                  List.of(
                                      new Envelope(
                                          new LedgerName("a"),
                                          new LedgerName("b"),
                                          2,
                                          new LinkFrame.TimeQuery(3)))))))
          .flatMap(List::stream)
          .toList();

  private static ByteReader reader(ByteWriter head, byte[] rest) {
    return new ByteReader(head.writeRaw(rest, 0, rest.length).toArray());
  }

  private static List<String> describe(String kind, BiFunction<Integer, byte[], String> decoder) {
    List<String> lines = new ArrayList<>();
    for (int tag = 0; tag < 256; tag++) {
      Random random = new Random(tag);
      List<String> readings = new ArrayList<>();
      for (int trial = 0; trial < TRIALS; trial++) {
        // Most flags, counts and choices are valid only if they are small.
        byte[] bytes = new byte[BYTES];
        random.ints(trial, 0, BYTES).forEach(at -> bytes[at] = 1);
        try {
          // Only the numbers count, so that a field may be renamed.
          readings.add(
              trial
                  + " "
                  + decoder
                      .apply(tag, bytes)
                      .replaceAll("@\\w+|\\w+[=\\[]", "")
                      .replaceAll("\\D+", " "));
        } catch (MalformedException | IllegalArgumentException _) {
          // What it refuses is left out.
        }
      }
      if (!readings.isEmpty()) {
        lines.add("%s %d %08x".formatted(kind, tag, readings.hashCode()));
      }
    }
    return lines;
  }

  private static Path recordOf(int level) {
    return RECORDS.resolve(level + ".txt");
  }

  private static void check(List<String> released, boolean isHighest) {
    assertThat(TODAY).as("a released type never changes; add another").containsAll(released);
    if (isHighest) {
      assertThat(released).as("a new type needs a new level in Dialect").containsAll(TODAY);
    }
  }

  @Test
  void noReleasedLevelHasChangedAndEachReleaseRecordsItsOwn() throws IOException {
    Path draft = Files.write(Path.of("target", "level-" + HIGHEST + ".txt"), TODAY);
    for (int level = Dialect.FIRST_LEVEL; level <= HIGHEST; level++) {
      if (level < HIGHEST || !Files.readString(Path.of("pom.xml")).contains("-SNAPSHOT<")) {
        assertThat(recordOf(level)).as("at a release, copy %s here", draft).exists();
      }
      if (Files.exists(recordOf(level))) {
        check(Files.readAllLines(recordOf(level)), level == HIGHEST);
      }
    }
  }

  @Test
  void aNewTypeNeedsANewLevel() {
    List<String> released = TODAY.stream().filter(line -> !line.startsWith("message 22 ")).toList();
    check(released, false);
    assertThatThrownBy(() -> check(released, true)).hasMessageContaining("needs a new level");
  }

  @Test
  void twoFieldsThatChangePlacesAreNoticed() {
    List<String> released =
        describe(
            "link-frame",
            (tag, rest) -> {
              ByteReader in = new ByteReader(rest);
              Object frame = LinkCodec.read(tag, in);
              return (frame instanceof LinkFrame.Synced(long first, long second)
                      ? new LinkFrame.Synced(second, first)
                      : frame)
                  + " "
                  + in.remaining();
            });
    assertThat(released).filteredOn(line -> !TODAY.contains(line)).hasSize(1);
    assertThatThrownBy(() -> check(released, false)).hasMessageContaining("never changes");
  }
}
