package org.tidewater.harness.replay;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.client.Clients;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;

/**
 * One open-loop replay: instructions fall due by the clock, whatever the network is doing. The
 * thread that calls {@link #run} owns all state, and the clients' threads post to its mailbox.
 */
public final class Replay implements PreparedReplay {
  /** Why a buyer is refused, as of its own time, when its seller was. */
  public static final String NO_TICKET = "no_ticket";

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Each tick wakes the clients' threads, and finer ones would gain little. */
  private static final long TICKS_A_SPACING = 20;

  private static final long RESEND_MILLIS = 250;

  /** How long after the last deadline a missing answer is waited for, to be reported as late. */
  private static final long GRACE_MILLIS = 15_000;

  /** A seller that is still put off this long before its deadline is given up. */
  private static final long LAST_CALL_MILLIS =
      Ladder.DEFAULT.descentMillis() + Ladder.DEFAULT.shortestAttemptMillis();

  /**
   * Small batches are spaced so that all ledgers together get about this many requests a second, at
   * most: a request costs both ends as much as fifteen instructions do. The time counts as waiting.
   */
  private static final int REQUESTS_A_SECOND = 8_000;

  /** A lighter load is spaced less, by a millisecond for this many instructions a second. */
  private static final int RATE_A_MILLISECOND = 1_000;

  private record Resend(int instruction, long atMillis) {}

  private final InstructionTargets targets;
  private final Trades trades;
  private final Clients clients;
  private final Schedule schedule;
  private final FinalAnswers answers;
  private final Clients.Job job;

  private final Set<SendQueue> stirred = new LinkedHashSet<>();
  private final Queue<Resend> resends = new ArrayDeque<>();
  private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
  private final @Nullable String[] tickets;

  /** Not a bit set, which searches all its words whenever its last bit is cleared. */
  private final boolean[] buyersWaiting;

  private final long lastDeadlineMillis;
  private final BitSet sellersRefused = new BitSet();
  private final Share share;
  private final Report report;
  private final long spacingMillis;
  private int mostOpen = Integer.MAX_VALUE;
  private int datedTrades;
  private long dateMillis;
  private int heldTrades;
  private boolean statesLeastParts;
  private @Nullable DeskAfterLoss desk;
  private Pairing pairing = Pairing.BY_TICKET;
  private long lastStartMillis = Long.MAX_VALUE;
  private volatile long startNanos;
  private long startEpochMillis;

  /** Does all the slow preparation, connections included, so that {@link #run} starts at once. */
  public Replay(Topology topology, List<Trade> trades, Clients clients) {
    this(topology, trades, clients, Share.WHOLE);
  }

  /** The same, for only some of the parties. */
  public Replay(Topology topology, List<Trade> trades, Clients clients, Share share) {
    this.share = share;

    this.trades = Trades.of(trades);
    this.clients = clients;
    targets = new InstructionTargets(topology, this.trades, share);
    schedule = new Schedule(this.trades, number -> targets.of(number).driven());
    answers = new FinalAnswers(trades.size());
    report = new Report(this.trades, answers);
    tickets = new String[trades.size()];
    buyersWaiting = new boolean[trades.size()];
    lastDeadlineMillis = this.trades.lastMillis();
    spacingMillis =
        Math.min(
            1_000L * share.drivers() * targets.driven().size() / REQUESTS_A_SECOND,
            share.drivers() * schedule.meanRate() / RATE_A_MILLISECOND);
    clients.follow(targets.driven());
    job = clients.startJob(this::onOutcome);
  }

  /**
   * Makes the loop a closed one, which finds what a network can carry: a trade that is due waits
   * until fewer than {@code trades} are open, and none starts after {@code millis}.
   */
  public Replay keepingOpen(int trades, long millis) {
    mostOpen = 2 * trades;
    lastStartMillis = millis;
    return this;
  }

  public Replay paired(Pairing how) {
    pairing = how;
    return this;
  }

  /**
   * Whether each trade by name states a sixteenth as its least part, however little that is worth.
   */
  public Replay inSmallParts(boolean does) {
    statesLeastParts = does;
    return this;
  }

  /** Gives so many trades, at the front of the list, a settlement date at this time. */
  public Replay datingFirst(int trades, long dateMillis) {
    this.datedTrades = trades;
    this.dateMillis = dateMillis;
    return this;
  }

  /** Has the sellers of so many trades, at the front of the list, instruct on hold. */
  public Replay holdingFirst(int trades) {
    this.heldTrades = trades;
    return this;
  }

  /** For a ledger that will lose some of its books. Call it before {@link #run}. */
  public DeskAfterLoss expectLossAt(LedgerName ledger) {
    desk = new DeskAfterLoss(ledger, trades, clients, job, this::onAnswer);
    return desk;
  }

  /** Of a seller that has instructed on hold. Any thread may call it. */
  public CompletableFuture<?> release(int trade) {
    return clients
        .of(trades.get(trade).seller().ledger())
        .desk()
        .release(job.reference(TradeSide.SELLER.instruction(trade)), 1);
  }

  @Override
  public Replay reportingEvery(Duration period) {
    report.every(period);
    return this;
  }

  /** After a run in which every trade has a buyer: those at the front that were started. */
  public int begunTrades() {
    return schedule.released() / 2;
  }

  /** Time zero is now. Returns when every party has its answer, or is long overdue. Call once. */
  public FinalAnswers run(Consumer<String> progress) throws InterruptedException {
    return run(progress, () -> {});
  }

  @Override
  public FinalAnswers run(Consumer<String> progress, Runnable atTimeZero)
      throws InterruptedException {
    startNanos = System.nanoTime();
    startEpochMillis = share.startEpochMillis();
    atTimeZero.run();
    try (job) {
      while (answers.count() < schedule.size() && now() < lastDeadlineMillis + GRACE_MILLIS) {
        LockSupport.parkNanos(TICK_NANOS * Math.max(1, spacingMillis / TICKS_A_SPACING));
        if (Thread.interrupted()) {
          throw new InterruptedException("the replay was interrupted");
        }
        clients.checkStreams();
        turn();
        if (report.isDue(now())) {
          progress.accept(report.describe(now(), schedule.released()));
        }
      }
    }
    if (answers.count() < schedule.size()) {
      new Unheard(trades, targets, clients, job).lookUp(answers, share);
    }
    return answers;
  }

  /** From a seller whom another driver speaks for. Any thread may call it. */
  public void hearTicket(int trade, String ticket) {
    mailbox.add(() -> {
      tickets[trade] = ticket;
      releaseBuyer(trade);
    });
  }

  /** As {@link #hearTicket}, when that seller will have none. */
  public void hearRefusal(int trade) {
    mailbox.add(() -> {
      sellersRefused.set(trade);
      releaseBuyer(trade);
    });
  }

  private void turn() {
    for (Runnable letter = mailbox.poll(); letter != null; letter = mailbox.poll()) {
      letter.run();
    }
    long nowMillis = now();
    if (nowMillis > lastStartMillis) {
      schedule.endAfterTrade();
    }
    while (!resends.isEmpty() && resends.element().atMillis() <= nowMillis) {
      int again = resends.remove().instruction();
      stir(again).addAhead(again);
    }
    while (schedule.isDue(nowMillis) && schedule.released() - answers.count() < mostOpen) {
      int instruction = schedule.release();
      if (TradeSide.of(instruction) == TradeSide.SELLER || goesByName(instruction)) {
        enqueue(instruction);
      } else {
        buyersWaiting[TradeSide.tradeOf(instruction)] = true;
        releaseBuyer(TradeSide.tradeOf(instruction));
      }
    }
    for (SendQueue sendQueue : stirred) {
      sendQueue.review(nowMillis, instruction -> giveUp(instruction, nowMillis));
      while (sendQueue.canSend(nowMillis)) {
        send(sendQueue, sendQueue.takeBatch());
        sendQueue.gatherUntil(nowMillis + spacingMillis);
      }
    }
    stirred.removeIf(SendQueue::isIdle);
  }

  private boolean goesByName(int instruction) {
    return pairing != Pairing.BY_TICKET && !targets.scope(instruction).isInternal();
  }

  private void giveUp(int instruction, long nowMillis) {
    int trade = TradeSide.tradeOf(instruction);
    refuse(trade, TradeSide.of(instruction), "overloaded", nowMillis);
    releaseBuyer(trade);
  }

  private void refuse(int trade, TradeSide party, String reason, long atMillis) {
    answers.refuse(trade, party, reason, atMillis);
    share.refused(trade, party, reason);
    if (party == TradeSide.SELLER) {
      sellersRefused.set(trade);
    }
  }

  /** A buyer goes once its time has come and its seller has a ticket or a refusal. */
  private void releaseBuyer(int trade) {
    if (!buyersWaiting[trade]) {
      return;
    }
    if (tickets[trade] != null) {
      buyersWaiting[trade] = false;
      enqueue(TradeSide.BUYER.instruction(trade));
    } else if (sellersRefused.get(trade)) {
      buyersWaiting[trade] = false;
      refuse(trade, TradeSide.BUYER, NO_TICKET, trades.get(trade).buyerAtMillis());
    }
  }

  private void enqueue(int instruction) {
    stir(instruction).add(instruction);
  }

  private SendQueue stir(int instruction) {
    SendQueue sendQueue = targets.of(instruction).sendQueue();
    stirred.add(sendQueue);
    return sendQueue;
  }

  /** The requests are made on the client's thread, so that this one only keeps the time. */
  private void send(SendQueue sendQueue, int[] batch) {
    @Nullable String[] held = new String[batch.length];
    Arrays.setAll(held, index -> tickets[TradeSide.tradeOf(batch[index])]);
    LedgerClient client = clients.of(sendQueue.ledger);
    var _ =
        CompletableFuture.supplyAsync(() -> requests(batch, held), client.executor())
            .thenCompose(
                desk != null && desk.ledger().equals(sendQueue.ledger)
                    ? desk::offer
                    : client::offer)
            .whenComplete((results, failure) -> {
              long atMillis = now();
              mailbox.add(() -> onReply(sendQueue, batch, results, failure, atMillis));
            });
  }

  private List<InstructionRequest> requests(int[] batch, @Nullable String[] held) {
    // In a loop of their own, the cache misses of two million accounts overlap.
    String[] paths = new String[batch.length];
    Arrays.setAll(paths, index -> targets.account(batch[index]).path());
    return IntStream.range(0, batch.length)
        .mapToObj(index -> request(batch[index], paths[index], held[index]))
        .toList();
  }

  private InstructionRequest request(int instruction, String account, @Nullable String ticket) {
    int trade = TradeSide.tradeOf(instruction);
    String reference = job.reference(instruction);
    Instant deadline = Instant.ofEpochMilli(startEpochMillis + trades.deadlineMillis(trade));
    Scope scope = targets.scope(instruction);
    InstructionRequest.Builder builder =
        TradeSide.of(instruction) == TradeSide.SELLER
            ? InstructionRequest.deliver(reference, deadline)
            : InstructionRequest.receive(reference, deadline).ticket(ticket);
    builder.hold(trade < heldTrades && TradeSide.of(instruction) == TradeSide.SELLER);
    if (goesByName(instruction)) {
      builder.byName(targets.counterparty(instruction).value());
      builder.commonId(pairing == Pairing.BY_NAME ? trades.id(trade) : null);
    }
    if (trade < datedTrades) {
      builder.settlementDate(Instant.ofEpochMilli(startEpochMillis + dateMillis).toString());
    }
    Catalogue catalogue = trades.catalogue();
    if (statesLeastParts && goesByName(instruction)) {
      builder.leastPart(
          catalogue.asset(trades.sellerShares(trade)), Math.ceilDiv(trades.quantity(trade), 16));
    }
    return builder
        .leg(catalogue.asset(trades.sellerShares(trade)), trades.quantity(trade), account)
        .against(catalogue.asset(trades.buyerCash(trade)), trades.amount(trade))
        .internal(scope.isInternal() ? scope.stepsUp() : null)
        .build();
  }

  private void onReply(
      SendQueue sendQueue,
      int[] batch,
      @Nullable List<ItemResult<Receipt>> results,
      @Nullable Throwable failure,
      long atMillis) {
    sendQueue.answered();
    stirred.add(sendQueue);
    if (results != null) {
      for (int index = 0; index < batch.length; index++) {
        onResult(sendQueue, batch[index], results.get(index), atMillis);
      }
      return;
    }
    ApiError error = ApiException.errorOf(requireNonNull(failure));
    if (error == null || !error.retry()) {
      throw new IllegalStateException(
          sendQueue.ledger + " refused a batch: " + failure.getMessage());
    }
    for (int instruction : batch) {
      resend(sendQueue, instruction, error, atMillis);
    }
  }

  private void resend(SendQueue sendQueue, int instruction, ApiError error, long atMillis) {
    if (error.code() == ErrorCode.UNKNOWN_OUTCOME) {
      sendQueue.doubt(instruction);
    }
    resends.add(new Resend(instruction, atMillis + RESEND_MILLIS));
  }

  private void onResult(
      SendQueue sendQueue, int instruction, ItemResult<Receipt> result, long atMillis) {
    int trade = TradeSide.tradeOf(instruction);
    TradeSide party = TradeSide.of(instruction);
    ApiError error = result.error();
    if (error == null) {
      answers.accept(trade, party, Math.toIntExact(atMillis));
    }
    if (error == null && goesByName(instruction)) {
      return;
    } else if (error == null && !targets.of(TradeSide.BUYER.instruction(trade)).driven()) {
      share.passTicket(trade, requireNonNull(result.orThrow().ticket()));
    } else if (error == null) {
      // Once the buyer is accepted, the ticket need not be kept.
      tickets[trade] = party == TradeSide.SELLER ? result.orThrow().ticket() : null;
    } else if (error.code() == ErrorCode.OVERLOADED
        && (party == TradeSide.SELLER || goesByName(instruction))) {
      answers.countPutOff();
      sendQueue.putOff(
          instruction, trades.get(trade).deadlineMillis() - LAST_CALL_MILLIS, atMillis);
    } else if (error.retry()) {
      resend(sendQueue, instruction, error, atMillis);
    } else {
      refuse(trade, party, error.code().name().toLowerCase(Locale.ROOT), atMillis);
    }
    releaseBuyer(trade);
  }

  private void onOutcome(Outcome outcome) {
    int instruction = job.number(outcome.reference());
    InstructionStatus status = outcome.status();
    if (status == InstructionStatus.PARTLY_SETTLED) {
      long quantity = Long.parseLong(requireNonNull(outcome.parts()).settledQuantity());
      mailbox.add(() ->
          answers.tellQuantity(
              TradeSide.tradeOf(instruction), TradeSide.of(instruction), quantity));
    }
    boolean mayBeLost = desk != null && desk.sends(instruction);
    if (status == InstructionStatus.IRREGULAR || (status == InstructionStatus.LOST && !mayBeLost)) {
      throw new IllegalStateException(
          "trade " + trades.get(TradeSide.tradeOf(instruction)).id() + " ended " + status);
    } else if (desk != null && mayBeLost) {
      desk.hear(instruction, status);
    } else {
      onAnswer(instruction, FinalAnswer.of(status));
    }
  }

  private void onAnswer(int instruction, FinalAnswer answer) {
    long atMillis = now();
    mailbox.add(
        () -> tell(TradeSide.tradeOf(instruction), TradeSide.of(instruction), answer, atMillis));
  }

  private void tell(int trade, TradeSide party, FinalAnswer answer, long atMillis) {
    report.tell(trade, party, answer, atMillis);
    share.told(trade, party, answer, answers.acceptedMillis(trade, party));
  }

  @Override
  public long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
