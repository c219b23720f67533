package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.Json;
import org.tidewater.protocol.value.LedgerName;
import tools.jackson.core.JacksonException;

/**
 * All that it takes to reach one ledger.
 *
 * @param addresses each replica's {@code host:port}, best in the order of the ledger's members
 * @param caFile the PEM certificate of the authority that signed the replicas' certificates
 * @param epoch of the books for which it was written, which is 0 until the ledger has lost work.
 *     Books of another epoch refuse its writes
 */
public record ClientProfile(
    String ledger, List<String> addresses, Path caFile, String token, long epoch) {
  private static final int VERSION = 1;

  private record Stored(
      @Nullable Integer version,
      @Nullable String ledger,
      @Nullable List<String> addresses,
      @Nullable String caFile,
      @Nullable String token,
      @Nullable Long epoch) {}

  public ClientProfile {
    var _ = new LedgerName(ledger);
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("addresses needs at least one replica");
    }
    addresses.forEach(ClientProfile::socketAddress);
    addresses = List.copyOf(addresses);
    if (token.isEmpty() || !token.chars().allMatch(c -> c > ' ' && c <= '~')) {
      throw new IllegalArgumentException("token is printable ASCII with no spaces");
    }
    if (epoch < 0) {
      throw new IllegalArgumentException("epoch is not negative");
    }
  }

  /** For a ledger that has never lost work. */
  public ClientProfile(String ledger, List<String> addresses, Path caFile, String token) {
    this(ledger, addresses, caFile, token, 0);
  }

  /** Whatever is sent with the result counts as new, so give it only to what will not resend. */
  public ClientProfile inEpoch(long other) {
    return new ClientProfile(ledger, addresses, caFile, token, other);
  }

  public ClientProfile at(List<String> others) {
    return new ClientProfile(ledger, others, caFile, token, epoch);
  }

  /** Reads a profile's JSON file, in which {@code ca_file} is relative to the file's own folder. */
  public static ClientProfile read(Path file) throws IOException {
    try {
      Stored stored = Json.STRICT.readValue(Files.readAllBytes(file), Stored.class);
      if (present(present(stored, "the profile").version, "version") != VERSION) {
        throw new IllegalArgumentException("this release reads version " + VERSION + " only");
      }
      return new ClientProfile(
          present(stored.ledger, "ledger"),
          present(stored.addresses, "addresses"),
          file.toAbsolutePath().resolveSibling(present(stored.caFile, "ca_file")).normalize(),
          present(stored.token, "token"),
          requireNonNullElse(stored.epoch, 0L));
    } catch (JacksonException e) {
      // The parser's own message may quote the token.
      String place = e.getPath().isEmpty() ? "" : " at " + e.getPath().getFirst().getPropertyName();
      throw new IOException(file + " is not a client profile: unexpected JSON" + place);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is not a client profile: " + e.getMessage(), e);
    }
  }

  /** Durably writes a file that only its owner can read. */
  public void write(Path file) throws IOException {
    Path folder = requireNonNull(file.toAbsolutePath().normalize().getParent());
    String ca = folder.relativize(caFile.toAbsolutePath().normalize()).toString();
    Stored stored = new Stored(VERSION, ledger, addresses, ca, token, epoch == 0 ? null : epoch);
    Files.createDirectories(folder);
    WholeFile.save(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(stored) + "\n");
  }

  /** Its host is left unresolved. */
  public static InetSocketAddress socketAddress(@Nullable String address) {
    String rule = "each of addresses is host:port, not " + address;
    try {
      URI uri = new URI("https://" + address).parseServerAuthority();
      if (uri.getPort() < 0 || !uri.getRawPath().isEmpty()) {
        throw new IllegalArgumentException(rule);
      }
      return InetSocketAddress.createUnresolved(
          uri.getHost().replace("[", "").replace("]", ""), uri.getPort());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }

  private static <T> T present(@Nullable T value, String name) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    return value;
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return ledger + " at " + addresses;
  }
}
