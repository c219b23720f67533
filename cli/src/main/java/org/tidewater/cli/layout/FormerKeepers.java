package org.tidewater.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.disk.Folders;

/** The keepers that an operator has replaced. One covers the ledger until its replicas restart. */
public record FormerKeepers(NetworkFolder folder, String operator) {
  public Path path() {
    return folder.authorities().resolve(operator + ".former-keepers");
  }

  public void note(KeptBy replaced) throws IOException {
    Files.createDirectories(path());
    WholeFile.save(path().resolve(replaced.keeper() + ".json"), ConfigFiles.toJson(replaced));
  }

  public List<KeptBy> read() throws IOException {
    List<KeptBy> all = new ArrayList<>();
    for (Path file : Files.isDirectory(path()) ? Folders.filesIn(path()) : List.<Path>of()) {
      if (file.toString().endsWith(".json")) {
        all.add(ConfigFiles.read(file, KeptBy.class, KeptBy.VERSION));
      }
    }
    return all;
  }

  /** Points these processes to the one of that name again. */
  public void bringBack(String name, List<ProcessPlan> processes) throws IOException {
    KeptBy kept =
        read().stream()
            .filter(one -> one.keeper().equals(name))
            .findAny()
            .orElseThrow(() -> new IOException(path() + " has no keeper called " + name));
    folder.keeper(name).endRetirement();
    for (ProcessPlan process : processes) {
      WholeFile.save(folder.node(process).resolve(KeptBy.FILE), ConfigFiles.toJson(kept));
      new Spares(folder).keep(process);
    }
  }
}
