package org.tidewater.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.tidewater.server.http.caller.Credential;

/** Who may call each of a process's ledgers. It holds hashes of tokens, never tokens. */
public record CredentialList(int version, List<Credential> credentials) {
  public static final int VERSION = 1;

  public static CredentialList read(Path file) throws IOException {
    return ConfigFiles.read(file, CredentialList.class, VERSION);
  }
}
