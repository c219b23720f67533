package org.tidewater.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.audit.Export;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Premises;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.context.Levels;
import org.tidewater.ledger.context.TotalsRule;
import org.tidewater.ledger.corporate.ActionReader;
import org.tidewater.ledger.corporate.MarketClaims;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.liquidity.PausePolicies;
import org.tidewater.ledger.liquidity.Pauses;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.oversight.Proposals;
import org.tidewater.ledger.partial.PartialPolicies;
import org.tidewater.ledger.posting.AccountHistory;
import org.tidewater.ledger.posting.LostSpans;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Change;
import org.tidewater.ledger.view.Directory;
import org.tidewater.ledger.view.Events;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.Loss;
import org.tidewater.ledger.view.Notices;
import org.tidewater.ledger.view.OldInstructions;
import org.tidewater.ledger.view.OldPostings;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * All that can be asked of a ledger. No call changes its books, so it does not matter which replica
 * has answered which. The parts that it lends are for reading too, which a test enforces.
 */
public interface LedgerReader {
  /** What counts against its memory limit. */
  long usedBytes();

  /** The most of that which one entry has caused, with its timers. */
  long mostWorkOfAnEntry();

  /** Messages and other commands, since these books were opened. It is no part of the state. */
  long inputsApplied();

  Scales scales();

  /**
   * Whether a leader should take more of this neighbour's messages. A child that sends and never
   * acknowledges would grow its outbox without bound, so it must wait. What is logged is applied.
   */
  boolean listensTo(Link link);

  LedgerConfig config();

  /** As they are now, which may be higher than its configuration's. */
  Limits limits();

  /**
   * Of all that it has given out, and of its settings as they stand. Replicas that have applied the
   * same entries have the same, so a peer confirms the settings that a read went by.
   */
  long digest();

  /** The log's clock, which never goes back. */
  long nowMillis();

  /**
   * The earliest time at which a {@link Command.Tick} would do something, or {@code
   * Long.MAX_VALUE}.
   */
  long nextTimerMillis();

  /** The children admitted since the ledger was founded. The list only grows, at its end. */
  List<Newcomer> joined();

  /** Whether it takes no new work until an operator has acted. */
  boolean isFrozen();

  /** Why it would refuse every new instruction, or null if it would not. */
  @Nullable Refusal whyClosed();

  /** The number of a client's latest refusal that a new try can follow, or 0. */
  long lastRefusal(ClientId client);

  /** As {@link Command.TurnedAway#grounds}. It reads every card. */
  int grounds();

  /** Whether a copy of that request was turned away, later than the refusal of this number. */
  boolean wasTurnedAway(ClientId client, String digest, long afterRefusal);

  /** The latest time of any {@link Command.Stamp} with this digest, or 0. */
  long stampOn(ClientId client, String digest);

  /** As {@link Command.Provided#seen}. */
  int checksumOf(Premises premises);

  /** Looks at every asset, so it is for metrics. */
  Exposure exposure(long wallMillis);

  /** How much longer than the ladder's descent its own parties allow for an outcome. */
  long wideningMillis();

  /** What its leaders last logged as a {@link Command.SyncTime}. */
  long syncMillis();

  Recovery recovery();

  Loss loss();

  /** Of every loss that these books have been through. */
  LostSpans lostSpans();

  OldInstructions oldInstructions();

  /** Whether some instructions that the latest loss ended may be kept no longer. */
  boolean mayHaveForgottenLostWork();

  Rebuild rebuild();

  Closures closures();

  /** Rises when alarms are cleared, and when one is raised that was not. */
  TotalsRule totalsRule();

  Revision alarmRevision();

  /** The time of the last entry that an earlier release applied, or 0. */
  long upgradedMillis();

  /** Until when only the record of actions shows which references were amended, or 0. */
  long unrecordedAmendmentsMillis();

  /** A child's open EXPECTs and locks, in both trees. */
  int recordsOf(LedgerName child);

  /** For reading outboxes and positions. */
  Links links();

  Levels levels();

  /** That of the last change of release, whether it is over or under way; or null. */
  Command.@Nullable Stop lastStop();

  /**
   * Whom a fresh read must ask first; null if the books here are fresh.
   *
   * @param asker the neighbour whose SYNC this is, or null for a read here
   */
  @Nullable LedgerName syncTarget(Tree tree, @Nullable LedgerName asker);

  Balances balances(BalanceQuery query);

  /** Why those balances would be refused at any account that exists, or null. It sums nothing. */
  @Nullable Refusal whyUnreadable(BalanceQuery query);

  /** Every row that a query with no limit gives, as of now. Any thread may take the answer. */
  Supplier<Balances> allBalances(BalanceQuery query);

  /** The locks on accounts in those of the given trees that this ledger is in. */
  Scan<Locks> locks(Locks.Query query, Set<Tree> inTrees);

  /** The same with no pages. Any thread may take the answer, once. */
  Scan<Supplier<Locks>> allLocks(Locks.Query query, Set<Tree> inTrees);

  /** Looks at every open instruction. {@code wallMillis} judges what is overdue. */
  Scan<OpenInstructions> openInstructions(OpenInstructions.Query query, long wallMillis);

  /** All that the query matches, as of now. Any thread may take the answer, once. */
  Supplier<OpenInstructions> allOpenInstructions(OpenInstructions.Query query, long wallMillis);

  /**
   * Up to {@code limit} allegements whose ids are past {@code after}. They belong to no account, so
   * they are for viewers of the whole ledger.
   */
  List<Allegement> allegements(long after, int limit);

  /** The parts of pools that are not complete. No listing of open instructions has them. */
  Supplier<Map<ClientId, List<Instruction>>> waitingParts();

  PausePolicies pausePolicies();

  ActionReader corporateActions();

  MarketClaims marketClaims();

  Pauses.WhenAllShort pausesWhenAllShort(@Nullable AccountPath account);

  PartialPolicies partialPolicies();

  /** Any thread may ask. */
  Rulebook rulebook();

  Credentials credentials();

  Proposals proposals();

  Directory directory();

  @Nullable Instruction lookUp(ClientId client, Reference reference);

  /** The same, with a block's order {@link Abridgement#BRIEF}, and no shortfall. */
  @Nullable Instruction lookUpBriefly(ClientId client, Reference reference);

  /**
   * A brief view with its whole order, any shortfall and any near miss that the viewer may see, or
   * null if the ledger has forgotten it since.
   */
  @Nullable Instruction inFull(ClientId client, Instruction brief, Subtree viewer);

  /**
   * What each instruction would be told if it alone were logged now, and there were room for it.
   * One that would be new gets {@link Result#DONE}. Nothing changes.
   */
  List<Result> rehearse(List<? extends Command.Request> instructions, long wallMillis);

  /** Up to {@code limit} accounts in order: within {@code top}, and past {@code after}. */
  List<AccountPath> accounts(@Nullable AccountPath top, @Nullable AccountPath after, int limit);

  /** Whether this is one side of an outside trade that would start at once. */
  boolean paces(Command.Request request, long wallMillis);

  /** The places of the requests that would be refused as overloaded, if they were sent on now. */
  BitSet wouldPutOff(List<? extends Command.Request> requests, long wallMillis, Pacer.Ahead ahead);

  /** Up to {@code limit} of a client's outcomes that follow the event numbered {@code after}. */
  Events events(ClientId client, long after, int limit);

  /** The first of those events, in a few milliseconds. */
  Events someEvents(ClientId client, long after, int limit);

  /** The same, for an event stream. */
  Notices notices(ClientId client, long after, int limit);

  /** The journal as it is now, for another thread to read. */
  Postings postings();

  OldPostings oldPostings();

  /** The journal with the balances at its end. It returns at once. */
  Export export();

  /** The first few of a client's changes that follow that number, or with -1 the oldest kept. */
  Change.Page changes(ClientId client, long after, int limit);

  /**
   * Grows with every outcome or change of any client: a cheap way to see that a stream has more.
   */
  long newsCount();

  long outcomeCount();

  /** For status calls. {@code wallMillis} judges what is overdue. */
  Health health(long wallMillis);

  /** Where its sealed pages of history are. */
  Shelf shelf();

  /** The pages on its shelf that it keeps. */
  List<Extent> extents();

  /** Encodes the whole state before it returns, so it is not for a ledger that is serving. */
  List<byte[]> snapshot();

  /** This moment's state. It returns at once, and another thread does the work. */
  Snapshot freeze();

  /** The open instructions, as they count against a limit. */
  long openWeight();

  /** Likewise the finished ones that are kept. */
  long keptWeight();

  /** Each tape as it is now, for any thread to read. */
  Map<Series, FrozenTape> tapes();

  FinishedListing finished(FinishedListing.Query query);

  /** For statements of an account or a group, or with null of the whole ledger. */
  AccountHistory historyOf(@Nullable AccountPath top);
}
