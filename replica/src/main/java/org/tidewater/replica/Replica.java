package org.tidewater.replica;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.answer.StoreStatus;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.log.Position;

/**
 * One replica of one ledger, as its clients see it. Leader and followers serve alike.
 *
 * <p>Call it only on its host's loop, and run a {@link Host#turn} soon after. Each callback runs
 * once, on the loop, at the end of a turn and never inside the call that asked for it; none runs
 * after a halt. A callback may call the replica again. Nobody may change the ledger that it lends.
 */
public interface Replica {
  /** A write or a fresh read is answered within this time. */
  long TIMEOUT_MILLIS = 4_000;

  LedgerName name();

  /**
   * Commits the requests in one log entry, at most once, and gives their results in order. There
   * must be at least one. Calls that succeed were committed in the order in which they were made.
   */
  default void submit(
      List<? extends Command.Request> requests, Consumer<Answer<List<Result>>> done) {
    submit(requests, () -> true, done);
  }

  /**
   * The same, but they go to no leader once they are no longer awaited. A caller who has gone may
   * have sent them elsewhere, and been refused.
   */
  void submit(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done);

  /**
   * Runs a query on books that reflect everything acknowledged before this call: at this ledger,
   * and to either party of a settlement in the given trees. With no trees it asks no other ledger,
   * so it may lack an outcome that is on its way here.
   */
  default <T> void readFresh(
      Set<Tree> trees, Function<LedgerReader, T> query, Consumer<Answer<T>> done) {
    readFresh(trees, Scope.NETWORK, query, done);
  }

  /** The same for the settlements that are decided within a scope. No ledger above it is asked. */
  <T> void readFresh(
      Set<Tree> trees, Scope scope, Function<LedgerReader, T> query, Consumer<Answer<T>> done);

  /**
   * Says when the books here have become as fresh as {@link #readFresh} needs. That tells nothing
   * of them, so it does not wait as {@link #whenConfirmed} does, and whatever is then read still
   * must.
   */
  void awaitFresh(Set<Tree> trees, Consumer<Answer<Boolean>> done);

  /**
   * The same for securities, and for all that the depository has said of corporate actions. That
   * comes with nothing open here, so every ledger on the way to it is asked.
   */
  void awaitNotices(Consumer<Answer<Boolean>> done);

  /**
   * The time that a majority's clocks have reached, as far as this replica has heard. Answers go by
   * it, since this machine's clock may be the one wrong one.
   */
  long agreedMillis();

  Set<ClockAlarm> clockAlarms();

  /** Commits an entry that only lets time pass, so that no later one is dated before now. */
  void tick(Consumer<Answer<List<Result>>> done);

  /**
   * Runs a query at once on the committed books here, which may be stale, and which no peer need
   * have confirmed. Fails if rejoining.
   */
  <T> Answer<T> readAsItStands(Function<LedgerReader, T> query);

  /**
   * Says whether a majority has had the same books as stand here now, so that what was read from
   * them may be given out. Writes and fresh reads wait for that by themselves. Unlike any other
   * callback, this one runs inside the call if the answer is known.
   */
  void whenConfirmed(Consumer<Boolean> done);

  /**
   * Keeps a follower's books within 250 ms of the leader's for a few seconds, as any read or write
   * here does. With nobody looking, they may run over a second late.
   */
  void keepUp();

  /** Adds a listener for each turn in which the ledger gained outcomes. It is never removed. */
  void onEvents(Runnable listener);

  /** The same, for each turn after which it knows of another leader, or of none. */
  void onLeader(Runnable listener);

  ReplicaStatus status();

  /** May these books serve, and if not, why not? */
  Fitness fitness();

  /**
   * Whether its leader, when last heard, was waiting for no parent's word on its books or its time.
   */
  boolean isOpen();

  /** Whether it is fetching or opening a peer's copy, which it holds beside its own ledger. */
  boolean isCopying();

  /** Whether it is still fetching pages of history from its peers. It may serve meanwhile. */
  boolean lacksHistory();

  StoreStatus objectStore();

  /** What to keep apart from the disk, for the next start to tell whether every disk is old. */
  Position mark();

  /** The committed books even while rejoining. For metrics and checks, never for a client. */
  LedgerReader inspect();

  /**
   * An operator's word that this replica's disk is the one that it last wrote, so that it may vote
   * without hearing from a peer that is gone. If the disk is older, acknowledged writes may be
   * lost. At the leader of a ledger that has restarted whole, it also stands in for a parent that
   * is unheard.
   *
   * @return false, with nothing changed, if its start found damage that only a peer can make up
   *     for, if a mark or the keeper shows that the disk is old, or if the ledger is halted
   */
  boolean vouchForDisk();

  /**
   * An operator's word that a halted ledger is to go on without whatever its books lack. It then
   * asks every neighbour, as a restored one does. The leader tries once to log that. Where every
   * disk is older than a mark, a majority of the replicas must each be told.
   *
   * @return false if there is nothing to give up here, or the keeper may still have it
   */
  boolean acceptLoss();

  /**
   * An operator's word on how many funds an institution had when it lost work. It neither serves
   * nor is rebuilt until it knows as many. The leader tries once to log that.
   *
   * @return false unless this replica leads books that may have gone back in time
   */
  boolean countFunds(int funds);

  /**
   * An operator's word that books which have gone back in time are to be brought level with their
   * neighbours, and do without whatever only they knew. The leader tries once to log that.
   *
   * @return false unless this replica leads such a ledger
   */
  boolean rebuild();

  /** At the leader of a rebuild: the neighbours whose journals do not reach back to its books. */
  List<LedgerName> tooLateFor();

  /** At the leader: whether this neighbour has said nothing since it began to lead. */
  boolean isSilent(LedgerName neighbour);

  KeeperStatus keeper();

  /**
   * An operator's word that the group's clocks are right, though a parent's are far behind them.
   *
   * @return false unless this replica leads, and its log now goes by those clocks
   */
  boolean vouchForClocks();

  /**
   * If this replica leads a restored ledger, it tries once to log that the ledger need not wait for
   * this child.
   *
   * @return false if it does not lead
   */
  boolean excuse(LedgerName child);

  /**
   * If this replica leads, it tries once to have that one take over, which pauses the log for a
   * moment. {@link #status} shows whether it worked.
   *
   * @return false if there is no such replica
   */
  boolean handOver(int successor);

  /** Freezes a copy that has all that this ledger acknowledged before the call. */
  void backUp(Consumer<Answer<Backup>> done);
}
