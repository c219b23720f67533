package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.translate.Fields;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** What the client commands share: finding the ledger, and printing for a person or a program. */
public abstract class LedgerCommand extends Subcommand {
  private static final int LATE_OPTIONS = 100;

  /** Every field of a request is from the command line, and these would be refused at any time. */
  private static final Set<ErrorCode> MISCALLS =
      Set.of(ErrorCode.INVALID_VALUE, ErrorCode.MISSING_FIELD);

  /** These come with such a code too, though they tell of the ledger's state. */
  private static final Set<String> PASSING =
      Set.of(Refusal.NOT_WAITING.explanation(), Refusal.CHILD_NEEDED.explanation());

  @Option(
      names = "--ledger",
      paramLabel = "NAME",
      order = LATE_OPTIONS,
      description = "A ledger of the local network.")
  private @Nullable String ledger;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      order = LATE_OPTIONS,
      description = "The local network's folder (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of(NetworkFolder.DEFAULT);

  @Option(
      names = "--profile",
      paramLabel = "FILE",
      order = LATE_OPTIONS,
      description = "A client profile, for a ledger of any network.")
  private @Nullable Path profile;

  @Option(
      names = "--replica",
      paramLabel = "N",
      order = LATE_OPTIONS,
      description = "Calls only this replica, counted from 0.")
  private @Nullable Integer replica;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      order = LATE_OPTIONS,
      description = "How long to keep trying (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 10;

  @Option(
      names = "--json",
      order = LATE_OPTIONS,
      description = "Prints the API's documents, one a line.")
  private boolean json;

  /** Whether all that was asked for was done. */
  protected abstract boolean run(LedgerClient client) throws IOException;

  /** Refuses options that do not go together, before the ledger is looked for. */
  protected void checkOptions() {}

  /** Asks single replicas, before any call that needs a majority of them. */
  protected void checkReplicas(ClientProfile found) {}

  /**
   * The epoch in which it writes. Always the profile's for a command that instructs or controls an
   * instruction, or a script that is run again after a loss would act again.
   */
  protected long epochFor(LedgerClient client, long ofProfile) {
    return ofProfile;
  }

  static long epochOfBooks(LedgerClient client) {
    return client.credentials().whoAmI().join().epoch();
  }

  @Override
  public Integer call() throws IOException {
    if (profile != null) {
      refuseIdle("with --profile", "--dir");
    }
    checkOptions();
    requireWithin("--timeout", timeoutSeconds, 1, Integer.MAX_VALUE);
    try (Connector connector = new Connector(1)) {
      ClientProfile found = readProfile();
      ClientOptions options = ClientOptions.DEFAULT.withTimeout(timeout());
      if (replica != null) {
        requireWithin("--replica", replica, 0, found.addresses().size() - 1);
        options = options.pinnedTo(replica);
      }
      checkReplicas(found);
      LedgerClient client = connector.client(found, options);
      long epoch = epochFor(client, found.epoch());
      boolean done =
          run(epoch == found.epoch() ? client : connector.client(found.inEpoch(epoch), options));
      return done ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    } catch (ApiException | CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error != null && isMiscall(error)) {
        throw misuse(error.toString());
      }
      throw e;
    } finally {
      out().flush();
    }
  }

  /** Whether the same call would be refused at any time. */
  protected boolean isMiscall(ApiError error) {
    return error.field() != null
        && MISCALLS.contains(error.code())
        && !PASSING.contains(error.message());
  }

  /** Prints the document under {@code --json}, and otherwise the text. */
  protected final void print(Object document, String text) {
    out().append(json ? Json.MAPPER.writeValueAsString(document) : text).append('\n');
  }

  /** Prints a download, or saves it if it arrives whole. */
  protected final void download(Supplier<CompletableFuture<InputStream>> call, @Nullable Path file)
      throws IOException {
    if (file != null) {
      spareProfile(file);
    }
    try (InputStream body = call.get().join()) {
      if (file == null) {
        new InputStreamReader(body, StandardCharsets.UTF_8).transferTo(out());
      } else {
        note("wrote " + file + ", " + WholeFile.save(file, body::transferTo) + " bytes");
      }
    }
  }

  final boolean printsJson() {
    return json;
  }

  protected final Duration timeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** Empty if the ledger was named by a profile. */
  protected final Optional<Path> localFolder() {
    return ledger == null ? Optional.empty() : Optional.of(dir);
  }

  /** Empty if the ledger was named by its name. */
  protected final Optional<Path> givenProfile() {
    return Optional.ofNullable(profile);
  }

  private ClientProfile localProfile(LedgerName name) throws IOException {
    NetworkFolder folder = new NetworkFolder(dir);
    if (!Files.exists(folder.profileFile(name))) {
      throw new IOException(
          folder.holdsNetwork()
              ? "the network has no ledger " + name + "; 'tidewater status' lists them"
              : folder.path()
                  + " holds no network; start one with 'tidewater up', or give --profile");
    }
    return folder.readProfile(name);
  }

  /** Refuses to write over what this command reaches its ledger with. */
  protected final void spareProfile(Path output) throws IOException {
    refuseToReplace(output, readProfile().caFile());
    refuseToReplace(
        output,
        profile != null
            ? profile
            : new NetworkFolder(dir).profileFile(new LedgerName(requireNonNull(ledger))));
  }

  protected final ClientProfile readProfile() throws IOException {
    if (profile != null && ledger == null) {
      return ClientProfile.read(profile);
    }
    if (ledger != null && profile == null) {
      return localProfile(Fields.required("--ledger", ledger, LedgerName::new));
    }
    throw misuse("name the ledger with either --ledger or --profile");
  }
}
