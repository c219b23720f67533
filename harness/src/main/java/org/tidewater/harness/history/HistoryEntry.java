package org.tidewater.harness.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;

/**
 * One line of a history. Times are microseconds since the epoch, on the recorder's one monotonic
 * clock. A null replica means an ordinary client, which picks replicas and retries by itself.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HistoryEntry {
  /** The first line. */
  record Start(int version, long seed, int replicas, List<Site> ledgers) implements HistoryEntry {}

  /** A ledger and its parents. */
  record Site(String name, @Nullable String securitiesParent, @Nullable String cashParent) {}

  /** One request. A timeout or a lost connection is an error like any other. */
  record Call(
      String ledger,
      @Nullable Integer replica,
      long sent,
      long returned,
      @Nullable ApiError error) {
    @Override
    public String toString() {
      return ledger + (replica == null ? "" : "#" + replica) + " (sent " + sent + ")";
    }
  }

  /** An entry that holds a request, and its answer unless the call has an error. */
  sealed interface Request extends HistoryEntry {
    Call call();
  }

  record Opened(Call call, String account) implements Request {}

  record Submitted(Call call, SentOrder order, @Nullable Receipt receipt) implements Request {}

  /** A look-up or a cancellation, which answer alike. */
  record Queried(Call call, String reference, boolean cancel, @Nullable InstructionState state)
      implements Request {}

  /** What can be done to an open instruction, besides cancelling it. */
  enum Change {
    HOLD,
    RELEASE,
    PRIORITISE
  }

  record Controlled(Call call, String reference, Change change, @Nullable InstructionState state)
      implements Request {}

  /** The issue of a credential for a sub-tree, or its revocation. */
  record Credentialed(Call call, String name, boolean revoke) implements Request {}

  /** A read or a write with an issued credential, on an account in or outside its sub-tree. */
  record Presented(Call call, String name, boolean inside) implements HistoryEntry {}

  record Listed(Call call, long after, Outcome.@Nullable Page page) implements Request {}

  record Read(Call call, BalanceRequest request, @Nullable BalancePage page) implements Request {}

  record Surveyed(Call call, @Nullable LedgerStatus status) implements Request {}

  /** An event from a stream that began at the first event. */
  record Streamed(String ledger, @Nullable Integer replica, long at, Outcome outcome)
      implements HistoryEntry {}

  /** A stream that the client could not resume. */
  record StreamFailed(String ledger, @Nullable Integer replica, String reason)
      implements HistoryEntry {}

  /**
   * Something done to the network.
   *
   * @param replicas those that it stopped or cut off; all of them if it cut one of the ledger's
   *     links
   * @param restarted whether those replicas were started again as new processes, at {@code undone}
   * @param recovered when every replica was seen caught up under a leader, or null if never
   */
  record Fault(
      String kind,
      String ledger,
      List<Integer> replicas,
      boolean restarted,
      long began,
      long undone,
      @Nullable Long recovered)
      implements HistoryEntry {}

  /** A process that ended by itself. */
  record Crashed(String ledger, int replica, String lastWords) implements HistoryEntry {}

  /** Every fault is undone and all work has had time to end. Later reads show the final state. */
  record Drained(long at) implements HistoryEntry {}

  /** The two ports of a replica. */
  enum Door {
    API,
    PEER
  }

  /** How a knock ended. */
  enum Response {
    ADMITTED,
    REFUSED,
    NO_ANSWER
  }

  /** A visit to one replica with the real token or certificate of {@code caller}. */
  record Knocked(
      Door door, String caller, String posingAs, String ledger, int replica, Response response)
      implements HistoryEntry {}

  /** What an operator keeps. Its files include keys, configuration and discarded disks. */
  enum Source {
    FILES,
    LOGS,
    METRICS
  }

  /** What may give a ledger away. */
  enum Clue {
    /** The word that is in each of its account names and references. */
    MARKER,
    NAME,
    /** The hash of an internal trade that it decides. */
    INTERNAL_HASH,
    /** The word that is in each token that it has issued. */
    TOKEN
  }

  /** A search of what {@code ledger} keeps for a clue to {@code owner}. */
  record Searched(String ledger, Source source, Clue clue, String owner, boolean found)
      implements HistoryEntry {}
}
