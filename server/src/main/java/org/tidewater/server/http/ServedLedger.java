package org.tidewater.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;

/** One replica behind the API, with those who may call it and those who follow it. */
final class ServedLedger {
  private static final int MAX_STREAMS = 256;

  private final Replica replica;
  private final List<Caller> callers;
  private final List<byte[]> digests;
  private final List<EventStream> streams = new CopyOnWriteArrayList<>();

  ServedLedger(Replica replica, List<Credential> credentials) {
    this.replica = replica;
    this.callers =
        credentials.stream().map(credential -> new Caller(this, credential, new Quota())).toList();
    this.digests =
        credentials.stream().map(Credential::tokenSha256).map(HexFormat.of()::parseHex).toList();
    replica.onEvents(() -> streams.forEach(EventStream::pump));
  }

  Replica replica() {
    return replica;
  }

  /** Takes the same time whichever credential matches, and however nearly. */
  @Nullable Caller authenticate(byte[] tokenDigest) {
    Caller match = null;
    for (int i = 0; i < digests.size(); i++) {
      if (MessageDigest.isEqual(digests.get(i), tokenDigest)) {
        match = callers.get(i);
      }
    }
    return match;
  }

  /** Whether a client does well to wait here. */
  boolean hasLeader() {
    ReplicaStatus status = replica.status();
    return status.isCaughtUp() && status.leader().isPresent();
  }

  void addLeaderHint(HttpHeaders headers) {
    ReplicaStatus status = replica.status();
    if (!status.isLeader() && status.leader().isPresent()) {
      headers
          .addInt(Wire.REPLICA_HEADER, status.replica())
          .addInt(Wire.LEADER_HEADER, status.leader().getAsInt());
    }
  }

  void requireRoomForStream() {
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
