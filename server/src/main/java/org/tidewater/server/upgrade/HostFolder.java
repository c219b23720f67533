package org.tidewater.server.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.Sha256;
import org.tidewater.replica.store.DiskSurvey;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.disk.Folders;

/** What can be learned of a host's files without the release that wrote them. It may be missing. */
record HostFolder(Path path, List<LedgerName> ledgers) {
  boolean isEmpty() throws IOException {
    return Folders.filesIn(path).isEmpty();
  }

  DiskSurvey survey() throws IOException {
    return isEmpty() ? DiskSurvey.ofNothing() : DiskSurvey.of(DataDirectory.diskAt(path), ledgers);
  }

  /** The draft that it was unpacked from, if it was. */
  @Nullable Draft origin() throws IOException {
    return Files.exists(path.resolve(Draft.NAME)) ? Draft.read(path.resolve(Draft.NAME)) : null;
  }

  String digest() throws IOException {
    MessageDigest digest = Sha256.newDigest();
    try (OutputStream out = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      for (Path file : Folders.filesIn(path)) {
        out.write((file.getFileName() + "/" + Files.size(file) + "/").getBytes(UTF_8));
        Files.copy(file, out);
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Whether it has an entry that the draft may lack. */
  boolean isAheadOf(Draft draft) throws IOException {
    DiskSurvey survey = survey();
    return draft.ends().stream()
        .anyMatch(end -> survey.furthest(end.ledger()).isAfter(end.position()));
  }
}
