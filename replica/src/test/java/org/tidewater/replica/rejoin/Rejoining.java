package org.tidewater.replica.rejoin;

import org.tidewater.replica.start.Evidence;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Verdict;
import org.tidewater.replica.wire.ReplicaStanding;

/** What a replica with no keeper does with each answer of a peer. */
record Rejoining(Rejoin rejoin, ReplicaStanding own) {
  void report(int peer, int round, ReplicaStanding standing, long nowMillis) {
    rejoin.report(peer, round, standing, nowMillis);
    var self = new Evidence.Own(0, own, false, false, true, 0);
    var evidence = new Evidence(self, rejoin.peers(nowMillis), new Evidence.Keeper.Absent(), false);
    if (StartRule.decide(evidence) instanceof Verdict.Join basis) {
      rejoin.join(basis, evidence, 0);
    }
  }
}
