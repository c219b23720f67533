package org.tidewater.server.http.caller;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.Remedies;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.server.config.Credential;
import org.tidewater.server.memory.MemoryBudget;
import org.tidewater.server.translate.Alarms;
import org.tidewater.server.translate.Refusals;

/** One replica behind the API, with those who may call it and those who follow it. */
public final class ServedLedger {
  private static final ApiError STARTING =
      ApiError.of(
          ErrorCode.UNAVAILABLE,
          null,
          "the ledger waits for its parents to confirm its books or its time; if that lasts, its"
              + " leader's log says why");

  private final Replica replica;
  private final ReadTurns turns;
  private final Authenticator authenticator;
  private final DownloadRoom downloads;
  private final ListingRoom listings = new ListingRoom();
  private final RefusalCounts refusals = new RefusalCounts();
  private final StreamRoom streams = new StreamRoom();
  private final Set<Runnable> leaderWatchers = new LinkedHashSet<>();

  /** All the replicas of one loop share {@code turns}. */
  public ServedLedger(Replica replica, List<Credential> credentials, ReadTurns turns) {
    this.turns = turns;
    this.replica = replica;
    this.downloads =
        new DownloadRoom(
            () -> replica.inspect().limits().memoryBytes(), System::nanoTime, MemoryBudget.OWN);
    this.authenticator = new Authenticator(this, credentials);
    replica.onEvents(streams::announceEvents);
    replica.onLeader(() -> List.copyOf(leaderWatchers).forEach(Runnable::run));
  }

  /** Runs the watcher whenever another replica leads, or none. Gives the step that ends that. */
  public Runnable watchLeader(Runnable watcher) {
    leaderWatchers.add(watcher);
    return () -> leaderWatchers.remove(watcher);
  }

  Replica replica() {
    return replica;
  }

  public ReadTurns turns() {
    return turns;
  }

  public DownloadRoom downloads() {
    return downloads;
  }

  public ListingRoom listings() {
    return listings;
  }

  public RefusalCounts refusals() {
    return refusals;
  }

  public StreamRoom streams() {
    return streams;
  }

  public Authenticator authenticator() {
    return authenticator;
  }

  boolean holdsValid(Grant grant) {
    return grant.equals(authenticator.validGrant(grant.tokenSha256()));
  }

  /** The clients of the server's own credentials, each of which has the whole ledger. */
  public List<ClientId> fileClients() {
    return authenticator.fileClients();
  }

  /** Whether a client does well to wait here. */
  public boolean hasLeader() {
    ReplicaStatus status = replica.status();
    return status.isCaughtUp() && status.leader().isPresent();
  }

  /** Null if it has caught up, knows a leader that waits for no parent, and is not frozen. */
  public @Nullable ApiError whyNotReady() {
    if (!hasLeader()) {
      return whyLeaderless();
    }
    Failure unfit = replica.fitness().refusal();
    LedgerReader books = replica.inspect();
    if (unfit != null) {
      return Refusals.of(unfit);
    } else if (books.isFrozen()) {
      return Refusals.of(Refusal.FROZEN, Field.NONE);
    }
    return replica.isOpen() ? whyClosed(books) : STARTING;
  }

  private ApiError whyLeaderless() {
    ReplicaStatus status = replica.status();
    String ledger = replica.name().value();
    if (Alarms.awaitsOthers(replica)) {
      String remedy = Remedies.ofRestart(ledger, status.replica());
      return ApiError.of(ErrorCode.UNAVAILABLE, null, "this replica " + remedy);
    }
    boolean wasServing = replica.fitness().isCaughtUp() && status.leader().isEmpty();
    return wasServing
        ? ApiError.of(ErrorCode.UNAVAILABLE, null, "this replica " + Remedies.ofNoLeader(ledger))
        : Refusals.of(Failure.UNAVAILABLE);
  }

  /** Never a 429, which a client would wait out and a supervisor might take for health. */
  private static @Nullable ApiError whyClosed(LedgerReader books) {
    Refusal reason = books.whyClosed();
    if (reason == null) {
      return null;
    }
    ErrorCode code = reason == Refusal.DRAINING ? ErrorCode.DRAINING : ErrorCode.UNAVAILABLE;
    return ApiError.of(code, null, reason.explanation());
  }

  public void addLeaderHint(HttpHeaders headers) {
    ReplicaStatus status = replica.status();
    if (!status.isLeader() && status.leader().isPresent()) {
      headers
          .addInt(Wire.REPLICA_HEADER, status.replica())
          .addInt(Wire.LEADER_HEADER, status.leader().getAsInt());
    }
  }
}
