package org.tidewater.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.server.translate.Refusals;

/** One replica behind the API, with those who may call it and those who follow it. */
final class ServedLedger {
  private static final int MAX_STREAMS = 256;
  private static final int MAX_STREAMS_OF_A_DESK = 16;

  private final Replica replica;
  private final Doorkeeper doorkeeper;
  private final DownloadRoom downloads = new DownloadRoom();
  private final Lister lister = new Lister();
  private final List<EventStream> streams = new CopyOnWriteArrayList<>();

  ServedLedger(Replica replica, List<Credential> credentials) {
    this.replica = replica;
    this.doorkeeper = new Doorkeeper(this, credentials);
    replica.onEvents(() -> streams.forEach(EventStream::pump));
  }

  Replica replica() {
    return replica;
  }

  DownloadRoom downloads() {
    return downloads;
  }

  Lister lister() {
    return lister;
  }

  Doorkeeper doorkeeper() {
    return doorkeeper;
  }

  boolean holdsValid(Grant grant) {
    return grant.equals(doorkeeper.validGrant(grant.tokenSha256()));
  }

  /** The clients of the server's own credentials, each of which has the whole ledger. */
  List<ClientId> fileClients() {
    return doorkeeper.fileClients();
  }

  /** Whether a client does well to wait here. */
  boolean hasLeader() {
    ReplicaStatus status = replica.status();
    return status.isCaughtUp() && status.leader().isPresent();
  }

  /** Null if it has caught up, knows a leader and is not frozen. */
  @Nullable ApiError whyNotReady() {
    if (!hasLeader()) {
      return Refusals.of(Failure.UNAVAILABLE);
    }
    Ledger books = replica.inspect();
    if (!books.isFrozen()) {
      return null;
    }
    if (books.recovery().isServing() && books.recovery().awaitsParent()) {
      return Refusals.of(Failure.PARENT_UNHEARD);
    }
    return Refusals.of(
        books.recovery().isServing() ? Refusal.FROZEN : Refusal.WITHHELD, Field.NONE);
  }

  void addLeaderHint(HttpHeaders headers) {
    ReplicaStatus status = replica.status();
    if (!status.isLeader() && status.leader().isPresent()) {
      headers
          .addInt(Wire.REPLICA_HEADER, status.replica())
          .addInt(Wire.LEADER_HEADER, status.leader().getAsInt());
    }
  }

  void requireRoomForStream(Caller caller) {
    if (!caller.subtree().isWhole()
        && streams.stream().filter(stream -> stream.isFor(caller.client())).count()
            >= MAX_STREAMS_OF_A_DESK) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          null,
          "this client already has " + MAX_STREAMS_OF_A_DESK + " event streams at this replica");
    }
    if (streams.size() >= MAX_STREAMS) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          null,
          "this replica already serves " + MAX_STREAMS + " event streams");
    }
  }

  void add(EventStream stream) {
    streams.add(stream);
  }

  void remove(EventStream stream) {
    streams.remove(stream);
  }
}
