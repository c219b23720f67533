package org.tidewater.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.KeptBy;

/** The keeper that an operator last replaced. It covers the ledger until the replicas restart. */
public record FormerKeeper(NetworkFolder folder, String operator) {
  public Path file() {
    return folder.authorities().resolve(operator + ".former-keeper.json");
  }

  public void note(KeptBy replaced) throws IOException {
    WholeFile.save(file(), ConfigFiles.toJson(replaced));
  }

  public @Nullable KeptBy read() throws IOException {
    return Files.exists(file()) ? ConfigFiles.read(file(), KeptBy.class, KeptBy.VERSION) : null;
  }

  /** Points these processes to it again. A second call finds no former keeper, and does nothing. */
  public void bringBackFor(List<ProcessPlan> processes) throws IOException {
    KeptBy kept = read();
    if (kept == null) {
      return;
    }
    folder.keeper(kept.keeper()).endRetirement();
    for (ProcessPlan process : processes) {
      WholeFile.save(folder.node(process).resolve(KeptBy.FILE), ConfigFiles.toJson(kept));
      new Spares(folder).keep(process);
    }
    Files.delete(file());
  }
}
