package org.tidewater.cli.operate;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.tidewater.replica.backup.BackupFolder;

/** A folder of backups on this machine. */
public record BackupDirectory(Path path) implements BackupFolder.Contents {
  public static BackupFolder at(Path path) {
    return new BackupFolder(new BackupDirectory(path));
  }

  @Override
  public List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> String.valueOf(file.getFileName())).toList();
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    return Files.newInputStream(path.resolve(name));
  }
}
