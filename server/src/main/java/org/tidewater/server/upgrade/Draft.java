package org.tidewater.server.upgrade;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.PrivateFiles;

/**
 * What a host's new folder was made from. It is kept in that folder, which travels as one zip file
 * and so arrives whole or not at all.
 *
 * @param source the digest of the host's old folder, as it was gathered
 */
record Draft(int version, HostId host, FixedSettings settings, String source, List<End> ends) {
  /**
   * Where a ledger's snapshot is.
   *
   * @param counted whether this host's log was one of the majority that vouches for it
   */
  record End(LedgerName ledger, Position position, boolean counted) {}

  static final int VERSION = 1;
  static final String NAME = "upgraded-to-" + RunningRules.RULES + ".json";

  static Draft read(Path file) throws IOException {
    return ConfigFiles.read(file, Draft.class, VERSION);
  }

  static Draft packedIn(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      return read(zip.getPath(NAME));
    } catch (IOException | ProviderNotFoundException e) {
      throw damaged(archive, e);
    }
  }

  void pack(Path folder, Path archive) throws IOException {
    WholeFile.save(folder.resolve(NAME), ConfigFiles.toJson(this));
    WholeFile.save(
        archive,
        out -> {
          try (ZipOutputStream zip = new ZipOutputStream(out)) {
            zip.setLevel(Deflater.NO_COMPRESSION);
            for (Path file : Folders.filesIn(folder)) {
              zip.putNextEntry(new ZipEntry(folder.relativize(file).toString()));
              Files.copy(file, zip);
            }
          }
        });
  }

  static void unpack(Path archive, Path folder) throws IOException {
    PrivateFiles.createDirectories(folder);
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        try (CheckedInputStream in =
            new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
          if (entry.getName().contains("/")) {
            throw new ZipException("it holds " + entry.getName());
          }
          PrivateFiles.write(folder.resolve(entry.getName()), in);
          if (in.getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException("bad checksum");
          }
        }
      }
    } catch (ZipException e) {
      throw damaged(archive, e);
    }
    Sync.tree(folder);
  }

  private static IOException damaged(Path archive, Exception cause) {
    ZipException damage = new ZipException(archive + " is damaged or cut short; send it again");
    damage.initCause(cause);
    return damage;
  }
}
