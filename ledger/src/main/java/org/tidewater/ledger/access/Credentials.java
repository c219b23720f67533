package org.tidewater.ledger.access;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.ByteWriter;

/** The credentials issued here. Those in a server's own file are not among them. */
public final class Credentials {
  /** The limit on credentials. Clients past this number count against the memory limit. */
  public static final int LIMIT = 10_000;

  private static final long BYTES_A_CLIENT = 600;

  /**
   * A credential, valid or revoked.
   *
   * @param issuedMillis later than that of any earlier credential of its name
   * @param revokedMillis 0 while it is valid
   */
  public record Issued(Grant grant, long issuedMillis, long revokedMillis) {
    public boolean isRevoked() {
      return revokedMillis != 0;
    }

    private int checksum() {
      ByteWriter out = new ByteWriter().writeLong(issuedMillis).writeLong(revokedMillis);
      grant.write(out);
      return Damage.checksum(out.view().array(), 0, out.size());
    }

    private Issued revokedAt(long millis) {
      return new Issued(grant, issuedMillis, Math.max(1, millis));
    }
  }

  /** Peers dispute a damaged credential only once an entry uses it, and a read logs none. */
  private record Checked(Issued issued, int checksum) {
    Issued verified() {
      Damage.check(issued.checksum() == checksum, "a credential");
      return issued;
    }
  }

  private final Context context;
  private final Predicate<ClientId> hasInstructed;
  private final Map<CredentialName, Issued> byName = new TreeMap<>();
  private final Map<String, Checked> byToken = new TreeMap<>();
  private final SpentTokens spent = new SpentTokens();

  /** For each client that has not traded again since a restore, the trader that it revoked. */
  private final Map<ClientId, Grant> unreplaced = new TreeMap<>();

  /** A client keeps its sub-tree for good, or a new desk would inherit another's events. */
  private final Map<ClientId, Subtree> subtrees = new TreeMap<>();

  private final Desks desks = new Desks();
  private long restoredMillis;

  /** The books' clock is the backup's until the first entry after the restore. */
  private boolean resuming;

  public Credentials(Context context, Predicate<ClientId> hasInstructed) {
    this.context = context;
    this.hasInstructed = hasInstructed;
  }

  /** A revoked credential's name may be issued again, to the same client and with a new token. */
  public Result issue(Grant grant) {
    Issued earlier = byName.get(grant.name());
    if (earlier != null && earlier.grant().equals(grant)) {
      return Result.DONE;
    }
    Result.Refused conflict = conflict(grant, earlier);
    if (conflict != null) {
      return conflict;
    }
    Issued displaced = earlier == null && byName.size() >= LIMIT ? longestRevoked() : earlier;
    if ((displaced == null ? byName.size() >= LIMIT : spent.isFull())
        || (!subtrees.containsKey(grant.client())
            && subtrees.size() >= LIMIT
            && !context.memory().hasRoomForAccount())) {
      return new Result.Refused(Refusal.TOO_MANY_CREDENTIALS, Field.NONE);
    }
    if (displaced != null) {
      byName.remove(displaced.grant().name());
      byToken.remove(displaced.grant().tokenSha256());
      spent.add(displaced.grant());
    }
    subtrees.put(grant.client(), grant.subtree());
    long issuedMillis =
        Math.max(context.nowMillis(), earlier == null ? 0 : earlier.issuedMillis() + 1);
    put(new Issued(grant, issuedMillis, 0));
    if (mayTrade(grant)) {
      unreplaced.remove(grant.client());
    }
    return Result.DONE;
  }

  private Result.@Nullable Refused conflict(Grant grant, @Nullable Issued earlier) {
    // Under another client the bearer would have fresh references, and a repeat would book twice.
    if (earlier != null
        && !(earlier.isRevoked() && earlier.grant().client().equals(grant.client()))) {
      return new Result.Refused(Refusal.CREDENTIAL_CONFLICT, Field.NAME);
    }
    if (byToken.containsKey(grant.tokenSha256()) || spent.contains(grant)) {
      return new Result.Refused(Refusal.TOKEN_USED, Field.TOKEN_SHA256);
    }
    if (!subtreeOf(grant.client()).equals(grant.subtree())
        && (subtrees.containsKey(grant.client()) || hasInstructed.test(grant.client()))) {
      return new Result.Refused(Refusal.CLIENT_CONFLICT, Field.CLIENT);
    }
    return null;
  }

  /** The one to give up its place in a full table, if any has been revoked for long enough. */
  private @Nullable Issued longestRevoked() {
    return byName.values().stream()
        .filter(issued -> issued.isRevoked() && !isRecent(issued.revokedMillis()))
        .min(Comparator.comparingLong(Issued::revokedMillis))
        .orElse(null);
  }

  private boolean isRecent(long millis) {
    return millis >= context.nowMillis() - context.limits().keepMillis();
  }

  public Result revoke(Access.Revoke request) {
    Issued issued = byName.get(request.name());
    if (issued == null) {
      return new Result.Refused(Refusal.UNKNOWN_CREDENTIAL, Field.NAME);
    }
    if (request.issuedMillis() != Access.Revoke.WHICHEVER
        && request.issuedMillis() != issued.issuedMillis()) {
      return new Result.Refused(Refusal.REVISION_CONFLICT, Field.ISSUED_AT);
    }
    if (!issued.isRevoked()) {
      put(issued.revokedAt(context.nowMillis()));
    }
    return Result.DONE;
  }

  /** A revocation that came after the backup is lost, and nobody can tell whose it was. */
  public void revokeAllAfterRestore() {
    resuming = true;
    // Later than any real revocation, so that these can be found and dated once the time is known.
    restoredMillis = context.nowMillis() + 1;
    for (Issued issued : all()) {
      if (!issued.isRevoked()) {
        put(issued.revokedAt(restoredMillis));
        awaitReplacement(issued.grant());
      }
    }
  }

  /** Call it whenever the log's clock may have moved. */
  public void followClock() {
    if (resuming) {
      resuming = false;
      for (Issued issued : all()) {
        if (issued.revokedMillis() == restoredMillis) {
          put(issued.revokedAt(context.nowMillis()));
        }
      }
      restoredMillis = context.nowMillis();
    }
  }

  /** Whether a token that was drawn then may have been issued in books that a restore replaced. */
  public boolean mayHaveForgotten(long drawnMillis) {
    return restoredMillis != 0 && drawnMillis < restoredMillis;
  }

  /** When the ledger was last restored, or 0. */
  public long restoredMillis() {
    return restoredMillis;
  }

  private void awaitReplacement(Grant grant) {
    if (mayTrade(grant)) {
      unreplaced.putIfAbsent(grant.client(), grant);
    }
  }

  private static boolean mayTrade(Grant grant) {
    return grant.rights().include(Rights.TRADER);
  }

  /**
   * A credential that a restore revoked, whose client has yet to get another that trades, and whose
   * references the bearer of this grant could neither claim nor find in use. Null if there is none.
   */
  public @Nullable Grant awaitingReplacement(Grant grant) {
    if (!mayTrade(grant)
        || unreplaced.containsKey(grant.client())
        || tradersOf(grant.client()).findAny().isPresent()) {
      return null;
    }
    return unreplaced.values().stream()
        .filter(
            old -> old.subtree().covers(grant.subtree()) || grant.subtree().covers(old.subtree()))
        .findFirst()
        .orElse(null);
  }

  private Stream<Issued> tradersOf(ClientId client) {
    return byName.values().stream()
        .filter(issued -> issued.grant().client().equals(client) && mayTrade(issued.grant()));
  }

  private void put(Issued issued) {
    desks.count(byName.put(issued.grant().name(), issued), -1);
    desks.count(issued, 1);
    byToken.put(issued.grant().tokenSha256(), new Checked(issued, issued.checksum()));
  }

  public @Nullable Issued find(CredentialName name) {
    return byName.get(name);
  }

  public boolean isValid(Grant grant) {
    Issued issued = byName.get(grant.name());
    return issued != null && issued.grant().equals(grant) && !issued.isRevoked();
  }

  public @Nullable Issued findByToken(String tokenSha256) {
    Checked found = byToken.get(tokenSha256);
    return found == null ? null : found.verified();
  }

  /** In order of name. */
  public List<Issued> all() {
    byToken.values().forEach(Checked::verified);
    return List.copyOf(byName.values());
  }

  /**
   * A client that was never issued a credential is one of the server's, and has the whole ledger.
   */
  public Subtree subtreeOf(ClientId client) {
    return subtrees.getOrDefault(client, Subtree.WHOLE);
  }

  public long heapBytes() {
    return BYTES_A_CLIENT * Math.max(0, subtrees.size() - LIMIT);
  }

  public Desks desks() {
    return desks;
  }

  /** The clients of issued credentials whose sub-trees lie within this one, in order of name. */
  public List<ClientId> clientsWithin(Subtree subtree) {
    return subtrees.keySet().stream().filter(client -> subtree.covers(subtreeOf(client))).toList();
  }

  private record Stored(
      Map<ClientId, Subtree> subtrees,
      List<Issued> issued,
      List<Grant> unreplaced,
      long restoredMillis,
      boolean resuming) {}

  public List<Section> sections() {
    return List.of(
        Section.ofRecord("credentials", Stored.class, this::stored, this::restore),
        Section.flat("spent-tokens", spent::write, spent::restore));
  }

  private Stored stored() {
    return new Stored(
        new TreeMap<>(subtrees), all(), List.copyOf(unreplaced.values()), restoredMillis, resuming);
  }

  private void restore(Stored stored) {
    subtrees.putAll(stored.subtrees());
    stored.issued().forEach(this::put);
    stored.unreplaced().forEach(this::awaitReplacement);
    restoredMillis = stored.restoredMillis();
    resuming = stored.resuming();
  }
}
