package org.tidewater.server.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.seal.LedgerKey;

/**
 * A pass is the record of an admission, sealed with the parent's key, that the child keeps. A
 * parent whose every record is older than the admission learns of the child from it.
 */
public final class Passes {
  public static final int MOST_BYTES = 32 << 10;

  /** From one operator, so that no neighbour can fill the disk. */
  private static final int MOST_HELD = 64;

  private static final int ID_BYTES = 16;

  private final Directory directory;
  private final Known known;
  private final Map<LedgerName, LedgerKey> keys;
  private final SecureRandom random = new SecureRandom();

  /** By the issuer's authority, and then by id. */
  private final NavigableMap<String, byte[]> held;

  public Passes(Directory directory, Known known, Map<LedgerName, LedgerKey> keys)
      throws IOException {
    this.directory = directory;
    this.known = known;
    this.keys = keys;
    this.held = known.passes();
  }

  /** One for each child that lives on that host, and joined a ledger here. */
  public Stream<byte[]> issuedTo(HostId host) {
    return directory
        .admissions()
        .filter(request -> request.contact().hostNames().contains(host.value()))
        .map(this::seal);
  }

  private byte[] seal(JoinRequest request) {
    LedgerKey key = requireNonNull(keys.get(new LedgerName(request.parent())));
    UUID name = UUID.nameUUIDFromBytes((key.id() + request.ledger()).getBytes(UTF_8));
    byte[] id =
        ByteBuffer.allocate(ID_BYTES)
            .putLong(name.getMostSignificantBits())
            .putLong(name.getLeastSignificantBits())
            .array();
    byte[] sealed =
        key.sealer(LedgerKey.Use.PASS, random).seal(id, Json.MAPPER.writeValueAsBytes(request));
    return ByteBuffer.allocate(id.length + sealed.length).put(id).put(sealed).array();
  }

  /** Keeps one that a neighbour has sent. */
  public void keep(HostId from, byte[] pass) throws IOException {
    String name = issuer(from) + HexFormat.of().formatHex(Arrays.copyOf(pass, ID_BYTES));
    if (pass.length <= MOST_BYTES && !held.containsKey(name) && heldFor(from).size() < MOST_HELD) {
      known.keepPass(name, pass);
      held.put(name, pass);
    }
  }

  public Collection<byte[]> heldFor(HostId parent) {
    return held.isEmpty() ? List.of() : held.subMap(issuer(parent), issuer(parent) + "g").values();
  }

  private String issuer(HostId host) {
    String authority = Certificates.encode(requireNonNull(directory.operatorOf(host)).founding());
    return Certificates.fingerprint(authority) + "-";
  }

  /** Takes a stranger's bytes. Returns whether a ledger here sealed them. */
  public boolean honour(byte[] pass) {
    byte[] id = Arrays.copyOf(pass, ID_BYTES);
    byte[] sealed = Arrays.copyOfRange(pass, Math.min(ID_BYTES, pass.length), pass.length);
    Optional<byte[]> json =
        keys.values().stream()
            .flatMap(key -> key.opener(LedgerKey.Use.PASS).apply(id, sealed).stream())
            .findAny();
    json.ifPresent(
        text -> directory.record(PublicFiles.readerFor(JoinRequest.class).readValue(text)));
    return json.isPresent();
  }
}
