package org.tidewater.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipFile;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.wire.Sha256;
import org.tidewater.replica.log.EntryBody;

/**
 * The rules of this program: a digest of the classes in {@code ledger} and {@code protocol}, and of
 * those that encode entries and frames. There is no number for a developer to forget to raise.
 */
public final class RunningRules {
  private static final List<String> PACKAGES =
      List.of(
          "org/tidewater/ledger/",
          "org/tidewater/protocol/",
          "org/tidewater/replica/log/",
          "org/tidewater/replica/wire/");

  public static final Rules RULES =
      of(List.of(placeOf(Ledger.class), placeOf(Message.class), placeOf(EntryBody.class)));

  private RunningRules() {}

  public static Rules ofJar(Path jar) {
    return of(List.of(jar));
  }

  /** This program's jar, or in a test a folder of classes. */
  public static Path place() {
    return placeOf(RunningRules.class);
  }

  /** Each place is a jar or a folder of classes. The same classes give the same rules in either. */
  static Rules of(List<Path> places) {
    SortedMap<String, Long> checksums = new TreeMap<>();
    try {
      for (Path place : places) {
        if (Files.isDirectory(place)) {
          readFolder(place, checksums);
        } else {
          readJar(place, checksums);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    MessageDigest digest = Sha256.newDigest();
    checksums.forEach((name, checksum) -> {
      digest.update(name.getBytes(UTF_8));
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(checksum).array());
    });
    return new Rules(ByteBuffer.wrap(digest.digest()).getLong());
  }

  /** A jar's directory has each file's CRC-32 already, so a start inflates nothing. */
  private static void readJar(Path jar, SortedMap<String, Long> checksums) throws IOException {
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      zip.stream()
          .filter(entry -> isRule(entry.getName()))
          .forEach(entry -> checksums.put(entry.getName(), entry.getCrc()));
    }
  }

  private static void readFolder(Path root, SortedMap<String, Long> checksums) throws IOException {
    try (Stream<Path> tree = Files.walk(root)) {
      for (Path file : tree.toList()) {
        String name = root.relativize(file).toString().replace(File.separatorChar, '/');
        if (isRule(name)) {
          CRC32 crc = new CRC32();
          crc.update(Files.readAllBytes(file));
          checksums.put(name, crc.getValue());
        }
      }
    }
  }

  private static boolean isRule(String name) {
    return name.endsWith(".class") && PACKAGES.stream().anyMatch(name::startsWith);
  }

  private static Path placeOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
