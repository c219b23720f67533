package org.tidewater.ledger.section;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredSectionsTest {
  private record Settings(
      long millis, boolean closed, List<String> names, Map<String, Long> sent) {}

  private final List<Object> restored = new ArrayList<>();

  @Test
  void sectionsAreRestoredInTheReadersOrderAndAnAbsentOneIsLeftAlone() {
    StoredSections.of(chunks(number("a", 1), number("b", 2)))
        .restore(List.of(number("b", 0), number("new", 0), number("a", 0)));
    assertThat(restored).containsExactly(2L, 1L);
  }

  @Test
  void anUnknownSectionIsRefusedBeforeAnyIsRestored() {
    StoredSections stored = StoredSections.of(chunks(number("a", 1), number("later", 2)));
    assertThatThrownBy(() -> stored.restore(List.of(number("a", 0))))
        .hasMessageContaining("does not know")
        .hasMessageEndingWith("later");
    assertThat(restored).isEmpty();
  }

  @Test
  void aSectionThatIsNotReadToItsEndIsRefusedByName() {
    StoredSections stored = StoredSections.of(chunks(number("a", 1)));
    Section shorter = Section.flat("a", _ -> {}, in -> restored.add(in.readInt()));
    assertThatThrownBy(() -> stored.restore(List.of(shorter)))
        .hasMessage("4 bytes left over, in the section a");
  }

  @Test
  void twoSectionsCannotShareATag() {
    assertThatThrownBy(() -> chunks(number("a", 1), number("a", 2))).hasMessageContaining("tag a");
  }

  @Test
  void largeSectionsSpanChunksAndALostChunkIsNotTakenForAbsentSections() {
    byte[] bytes = new byte[2_500_000];
    new Random(1).nextBytes(bytes);
    Section large =
        Section.flat("large", out -> out.writeBytes(bytes), in -> restored.add(in.readBytes()));
    List<byte[]> chunks = chunks(number("a", 1), large, number("b", 2));
    assertThat(chunks).hasSizeGreaterThan(2).allMatch(chunk -> chunk.length < 1 << 20);
    StoredSections.of(chunks).restore(List.of(number("a", 0), large, number("b", 0)));
    assertThat(restored).containsExactly(1L, bytes, 2L);
    assertThatThrownBy(() -> StoredSections.of(chunks.subList(0, 1)))
        .hasMessage("the snapshot is cut short");
  }

  @Test
  void aRecordsAbsentComponentsStartEmptyAndAnUnknownOneIsRefused() {
    restoreSettings("{\"millis\":7}");
    assertThat(restored).containsExactly(new Settings(7, false, List.of(), Map.of()));
    assertThatThrownBy(() -> restoreSettings("{\"later\":1}"))
        .hasMessageContainingAll("later", "in the section settings");
  }

  private void restoreSettings(String json) {
    StoredSections stored = new StoredSections();
    stored.put("settings", out -> out.writeRaw(json.getBytes(UTF_8), 0, json.length()));
    Settings own = new Settings(0, false, List.of(), Map.of());
    stored.restore(List.of(Section.ofRecord("settings", Settings.class, () -> own, restored::add)));
  }

  private Section number(String tag, long value) {
    return Section.flat(tag, out -> out.writeLong(value), in -> restored.add(in.readLong()));
  }

  private static List<byte[]> chunks(Section... sections) {
    List<byte[]> chunks = new ArrayList<>();
    StoredSections.freeze(List.of(sections)).accept(chunks::add);
    return chunks;
  }
}
