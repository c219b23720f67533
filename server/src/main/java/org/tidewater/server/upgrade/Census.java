package org.tidewater.server.upgrade;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.store.DiskSurvey;

/**
 * Which replicas' logs were gathered, and whether they are sure to hold every acknowledged write.
 */
final class Census {
  private final Set<StoppedHost> hosts;
  private final Map<HostId, DiskSurvey> surveys = new HashMap<>();
  private final Set<HostId> damaged = new HashSet<>();

  Census(Set<StoppedHost> hosts) throws IOException {
    this.hosts = hosts;
    for (StoppedHost host : hosts) {
      surveys.put(host.config().id(), host.source().survey());
    }
  }

  boolean hasLog(HostId host) {
    return requireNonNull(surveys.get(host)).isUsed();
  }

  void noteDamage(Set<HostId> found) {
    damaged.addAll(found);
  }

  /** An empty log may be that of a disk which was wiped, and says as little as none. */
  boolean counts(HostId host, ReplicaConfig replica) {
    DiskSurvey survey = requireNonNull(surveys.get(host));
    return hasEntries(host, replica)
        && !survey.isDoubted(replica.name())
        && !damaged.contains(host);
  }

  private boolean hasEntries(HostId host, ReplicaConfig replica) {
    return requireNonNull(surveys.get(host)).furthest(replica.name()).isAfter(Position.START);
  }

  /** Whose the data of a host and its peers says it is. Throws if they do not agree. */
  String ownerOf(StoppedHost host) throws IOException {
    Map<String, Set<String>> named = new TreeMap<>();
    for (ReplicaConfig replica : host.config().replicas()) {
      for (HostId member : replica.members()) {
        named
            .computeIfAbsent(requireNonNull(surveys.get(member)).owner(), _ -> new TreeSet<>())
            .add(member.value());
      }
    }
    named.remove(HostConfig.NO_OWNER);
    if (named.size() > 1) {
      throw new IOException(
          "some of this data is another network's, since it names different founding authorities: %s; gather the right data, or leave the wrong data out"
              .formatted(named));
    }
    return named.keySet().stream().findAny().orElse(HostConfig.NO_OWNER);
  }

  /**
   * The longest log would replace the others, and it may name no owner.
   *
   * @param adopted the ledgers whose data an operator has said is their own
   */
  void requireOneHistory(Set<LedgerName> adopted) throws IOException {
    for (StoppedHost host : hosts) {
      var _ = ownerOf(host);
    }
    for (StoppedHost host : hosts) {
      DiskSurvey survey = requireNonNull(surveys.get(host.config().id()));
      for (ReplicaConfig replica : host.config().replicas()) {
        List<HostId> rivals =
            replica.members().stream()
                .filter(id ->
                    !id.equals(host.config().id())
                        && survey.contradicts(requireNonNull(surveys.get(id)), replica.name()))
                .toList();
        if (!rivals.isEmpty()) {
          throw new IOException(
              "the data of %s has another history of %s than that of %s, so one is another network's, or is from before a restore; gather the right data, or leave the wrong data out"
                  .formatted(host.config().id(), replica.name(), rivals));
        }
        requireBacking(host.config().id(), replica);
      }
    }
    for (StoppedHost host : hosts) {
      for (ReplicaConfig replica : host.config().replicas()) {
        if (!adopted.contains(replica.name())) {
          requireOwnerOrOverlap(host.config().id(), replica);
        }
      }
    }
  }

  /** Two strangers far ahead of one real replica look like a group with one far behind. */
  private void requireOwnerOrOverlap(HostId host, ReplicaConfig replica) throws IOException {
    List<HostId> behind = farBehind(host, replica).filter(id -> hasEntries(id, replica)).toList();
    if (!behind.isEmpty()
        && requireNonNull(surveys.get(host)).owner().equals(HostConfig.NO_OWNER)) {
      throw new IOException(
          "the data of %s does not say whose it is, and would replace that of %s, which is too far behind to be compared with it; if it is not another network's, add --adopt %s"
              .formatted(host, behind, replica.name()));
    }
  }

  private Stream<HostId> farBehind(HostId host, ReplicaConfig replica) {
    DiskSurvey survey = requireNonNull(surveys.get(host));
    return replica.members().stream()
        .filter(id -> requireNonNull(surveys.get(id)).endsBeforeSnapshotOf(survey, replica.name()));
  }

  /**
   * A majority held what any snapshot does. One that most logs here fall short of is a stranger. A
   * damaged log has its say too, since a power cut can tear the end of every one.
   */
  private void requireBacking(HostId host, ReplicaConfig replica) throws IOException {
    List<HostId> against = farBehind(host, replica).filter(id -> hasEntries(id, replica)).toList();
    if (against.size() >= replica.members().size() - farBehind(host, replica).count()) {
      throw new IOException(
          "the data of %s is too far ahead of that of %s to be compared, so it may be another network's; see \"too far ahead\" in docs/operate/upgrade.md"
              .formatted(host, against));
    }
  }

  /**
   * With every replica's log at hand, there is nothing more that a running ledger could wait for.
   */
  void requireMajorities() throws IOException {
    for (StoppedHost host : hosts) {
      for (ReplicaConfig replica : host.config().replicas()) {
        List<HostId> members = replica.members();
        List<HostId> lacking = members.stream().filter(id -> !counts(id, replica)).toList();
        int sound = members.size() - lacking.size();
        if (sound <= members.size() / 2 && !members.stream().allMatch(this::hasLog)) {
          throw new IOException(
              "only %d of the %d replicas of %s have a sound log here, so acknowledged writes could be lost; gather the data of %s"
                  .formatted(sound, members.size(), replica.name(), lacking));
        }
      }
    }
  }
}
