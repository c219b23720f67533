package org.tidewater.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.backup.SealedBackup;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.seal.LedgerKey;

/** A backup hides the books from whoever lacks the key, and shows damage to anyone. */
class SealedBackupTest {
  private final Random random = new Random(1);
  private final LedgerKey key = LedgerKey.draw(random);
  private final byte[] clear = write(false);
  private final byte[] sealed = write(true);

  private byte[] write(boolean encrypted) {
    Ledger ledger = new Ledger(Rig.ledger(Rig.SELLER));
    // Long enough for several pieces.
    Backup backup =
        Backup.of(ledger, Position.START)
            .with(new Backup.Enclosures("owner", List.of("a neighbour's card".repeat(10_000))));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      if (encrypted) {
        SealedBackup.write(backup, key, random, out);
      } else {
        backup.writeTo(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private static BackupFile file(byte[] bytes) throws IOException {
    return new BackupFile(new ByteArrayInputStream(bytes));
  }

  @Test
  void onlyTheKeyOpensIt() throws IOException {
    assertThat(new String(clear, ISO_8859_1)).contains("neighbour");
    assertThat(new String(sealed, ISO_8859_1)).doesNotContain("neighbour");
    assertThat(file(sealed).heading()).isEqualTo(file(clear).heading());
    assertThat(file(sealed).owner()).isEqualTo("owner");

    BackupReader opened = file(sealed).open(_ -> key);
    assertThat(opened.enclosures()).isEqualTo(file(clear).open(_ -> key).enclosures());
    opened.verify();

    LedgerKey other = LedgerKey.draw(random);
    assertThatThrownBy(() -> file(sealed).open(_ -> other))
        .hasMessageContainingAll(
            "encrypted with the ledger key " + key, "this is the key " + other);
  }

  @Test
  void damageShowsWithOrWithoutTheKey() throws IOException {
    file(sealed).verify();
    List<byte[]> spoiled = new ArrayList<>(List.of(Arrays.copyOf(sealed, sealed.length + 1)));
    for (int at = 0; at < sealed.length; at += at < 200 || at > sealed.length - 5_000 ? 7 : 4_001) {
      byte[] flipped = sealed.clone();
      flipped[at] ^= 1;
      spoiled.addAll(List.of(flipped, Arrays.copyOf(sealed, at)));
    }
    for (byte[] bytes : spoiled) {
      assertThatThrownBy(() -> file(bytes).verify()).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> file(bytes).open(_ -> key).verify()).isInstanceOf(IOException.class);
    }
  }

  @Test
  void sealedBytesOpenOnlyForTheirUseAndContext() {
    byte[] context = {1};
    Sealer sealer = key.sealer(LedgerKey.Use.KEEP, random);
    byte[] once = sealer.seal(context, clear);

    assertThat(key.sealer(LedgerKey.Use.KEEP, random).open(context, once)).contains(clear);
    assertThat(key.sealer(LedgerKey.Use.KEEP, random).open(new byte[] {2}, once)).isEmpty();
    assertThat(key.sealer(LedgerKey.Use.BACKUP, random).open(context, once)).isEmpty();
    assertThat(sealer.seal(context, clear)).isNotEqualTo(once);
    assertThat(key.sealer(LedgerKey.Use.KEEP, random).seal(context, clear)).isNotEqualTo(once);
  }
}
