package org.tidewater.api.client;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import org.tidewater.api.json.Wire;

/**
 * Asks a second replica who leads, while the client's own is silent. The question is a fresh read,
 * so it also makes the group look for its leader, and is answered once one is confirmed. A client
 * thus leaves a replica as soon as its group has, and stays with one that is only slow.
 */
final class LeaderProbe extends Probe {
  private final Session session;
  private int silent;
  private int asked;
  private int failures;

  LeaderProbe(Session session) {
    this.session = session;
  }

  void ask(int silentReplica) {
    int replicas = session.profile().addresses().size();
    if (asking || replicas == 1) {
      return;
    }
    asking = true;
    silent = silentReplica;
    asked = (silent + 1 + failures % (replicas - 1)) % replicas;
    session
        .connection(asked, Session.Lane.PROBE)
        .send(session.request(asked, "whoami", null), this);
  }

  @Override
  public void onHead(HttpResponse head) {
    if (head.status().codeClass() != HttpStatusClass.SUCCESS) {
      failures++;
      return;
    }
    session.reached(asked);
    // Only a follower names the leader, by a number that a proxy's order of addresses may not
    // share.
    int leader = head.headers().getInt(Wire.LEADER_HEADER, asked);
    if (head.headers().getInt(Wire.REPLICA_HEADER, asked) == asked && leader != silent) {
      session.abandon(silent, leader);
    }
  }

  @Override
  public void onLost(Throwable cause, boolean sent) {
    asking = false;
    failures++;
  }
}
