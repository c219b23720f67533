package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.PauseSettings;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.command.FolderLock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credential",
    description = {
      "Issues, lists and revokes a running ledger's credentials.",
      "Needs an operator's credential."
    },
    subcommands = {
      CredentialCommand.Issue.class,
      CredentialCommand.Listing.class,
      CredentialCommand.Revoke.class
    })
public final class CredentialCommand {
  private static final List<String> HEADINGS =
      List.of("NAME", "CLIENT", "ROLE", "SUB-TREE", "ISSUED", "REVOKED");

  private static String table(List<IssuedCredential> credentials) {
    return DocumentText.table(
        HEADINGS, credentials.stream().map(CredentialCommand::row).toList(), HEADINGS.size());
  }

  private static List<String> row(IssuedCredential credential) {
    return List.of(
        credential.name(),
        credential.client(),
        Json.name(credential.role()),
        requireNonNullElse(credential.account(), "(whole ledger)"),
        credential.issuedAt().toString(),
        Objects.toString(credential.revokedAt(), ""));
  }

  @Command(
      name = "issue",
      description = "Issues a credential, and writes the profile that holds its token.")
  static final class Issue extends ProcedureCommand {
    @Parameters(paramLabel = "NAME", description = "What to list and revoke it by.")
    private String name = "";

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "monitor, reader, trader or operator.")
    private CredentialRole role = CredentialRole.READER;

    @Option(
        names = "--account",
        paramLabel = "ACCOUNT",
        description = "Limits it to this account or group (default: the whole ledger).")
    private @Nullable String account;

    @Option(
        names = "--client",
        paramLabel = "NAME",
        description =
            "Whose references and events it uses (default: those that its name had, or else new ones).")
    private @Nullable String owner;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "FILE",
        description = "The profile to write. Running the command again with the same file is safe.")
    private Path file = Path.of("");

    @Override
    protected boolean run(LedgerClient client) throws IOException {
      Path target = file.toAbsolutePath().normalize();
      require(!Files.isDirectory(target), "--out names a file, not a folder");
      // Another command could otherwise replace or delete the token that this one issues.
      try (var _ =
          FolderLock.take(requireNonNull(target.getParent()), target.getFileName().toString())) {
        IssuedCredential issued = Files.exists(file) ? confirm(client) : issueAfresh(client);
        print(issued, table(List.of(issued)));
        if (issued.revokedAt() != null) {
          note("It has been revoked. Issue it again with a new file, for a new token.");
        }
        return issued.revokedAt() == null;
      }
    }

    /**
     * The token is saved first, so that no credential can exist whose token was lost. The file gets
     * its name last, so a profile that is there has been issued.
     */
    private IssuedCredential issueAfresh(LedgerClient client) throws IOException {
      Path pending = file.toAbsolutePath().resolveSibling(file.getFileName() + ".pending");
      boolean again = Files.exists(pending);
      warnOfPauses(client);
      ClientProfile own = readProfile();
      ClientProfile earlier = again ? ClientProfile.read(pending) : null;
      // An earlier try lends its token, but not its addresses, which may be why it failed.
      if (earlier == null || earlier.ledger().equals(own.ledger())) {
        String token = earlier == null ? Tokens.draw() : earlier.token();
        new ClientProfile(own.ledger(), own.addresses(), own.caFile(), token, client.epoch())
            .write(pending);
      }
      try {
        IssuedCredential issued = send(client, pending);
        Files.move(pending, file, StandardCopyOption.ATOMIC_MOVE);
        Sync.one(requireNonNull(pending.getParent()));
        return issued;
      } catch (CompletionException e) {
        ApiError error = ApiException.errorOf(e);
        if (error != null && error.code() == ErrorCode.AWAITING_APPROVAL) {
          note(
              "Run this again once it is approved, to write the profile. Its token's SHA-256 is "
                  + Tokens.sha256(ClientProfile.read(pending).token()));
        } else if (!again && error != null && error.code() != ErrorCode.UNKNOWN_OUTCOME) {
          Files.delete(pending);
        } else if (error != null && error.code().isLasting()) {
          note("A token that was refused stays so. To try with a new one, give --out a new file.");
        }
        throw e;
      }
    }

    private void warnOfPauses(LedgerClient client) {
      if (account == null) {
        return;
      }
      // The issue itself reports whatever is wrong with the account or the ledger.
      PauseSettings settings = client.operator().pause(account).exceptionally(_ -> null).join();
      if (settings != null
          && settings.whenLedgerShort() == PauseSettings.WhenLedgerShort.WITH_A_DESK) {
        note(
            ("While this credential is valid, a short trade in %s pauses once it is funded, for up to %s,"
                    + " even if the whole ledger was short. Its holder could otherwise work out what the"
                    + " other accounts hold. If it may know that, run: pause-policy --account %s --set outsiders")
                .formatted(
                    account,
                    settings.policy() == PauseSettings.Policy.MINUTE ? "a minute" : "an hour",
                    account));
      }
    }

    /**
     * Sends the token only where it can change nothing. A restored ledger may have forgotten that
     * it was revoked, and to issue it would let a thief back in.
     */
    private IssuedCredential confirm(LedgerClient client) throws IOException {
      IssuedCredential known =
          client.credentials().list().join().credentials().stream()
              .filter(credential -> credential.name().equals(name))
              .findAny()
              .orElseThrow(() -> holdsAnotherToken(file));
      return known.revokedAt() == null ? send(client, file) : known;
    }

    private IssuedCredential send(LedgerClient client, Path source) throws IOException {
      ClientProfile profile = ClientProfile.read(source);
      if (!profile.ledger().equals(client.ledger())) {
        throw misuse(source + " is a profile for another ledger");
      }
      try {
        return client.credentials().issue(name, owner, role, account, profile.token()).join();
      } catch (CompletionException e) {
        ApiError error = ApiException.errorOf(e);
        if (error != null && "token_sha256".equals(error.field())) {
          throw holdsAnotherToken(source);
        } else if (error != null && "token_age_millis".equals(error.field())) {
          throw new IOException(
              source + " holds a token from before the restore; delete it, and run this again");
        }
        throw e;
      }
    }

    private static IOException holdsAnotherToken(Path source) {
      return new IOException(
          source + " already holds another credential's token; give --out a new file");
    }
  }

  @Command(name = "list", description = "Lists the credentials that the ledger has issued.")
  static final class Listing extends LedgerCommand {
    @Override
    protected boolean run(LedgerClient client) {
      IssuedCredential.Listing all = client.credentials().list().join();
      print(all, table(all.credentials()));
      return true;
    }
  }

  @Command(
      name = "revoke",
      description = "Revokes a credential, and ends its event streams. Its instructions go on.")
  static final class Revoke extends AnyEpochCommand {
    @Parameters(paramLabel = "NAME", description = "The credential's name.")
    private String name = "";

    @Override
    protected boolean run(LedgerClient client) {
      IssuedCredential revoked = client.credentials().revoke(name).join();
      print(revoked, table(List.of(revoked)));
      return true;
    }
  }
}
