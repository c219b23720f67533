package org.tidewater.harness.drivers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.drivers.Drivers.Remote;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.PreparedReplay;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.replay.Report;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.client.Parallel;
import org.tidewater.protocol.value.LedgerName;

/**
 * The lead's side of one replay. A driver starts when it hears of time zero, and an answer is timed
 * when it gets here. So no two clocks are compared, and a wait can only be overstated.
 */
final class SharedReplay implements PreparedReplay {
  private static final long TICK_MILLIS = 10;

  /** Longer than a driver waits for an answer after the last deadline. */
  private static final long SILENCE_MILLIS = 60_000;

  private static final TradeSide[] PARTIES = TradeSide.values();
  private static final FinalAnswer[] ANSWERS = FinalAnswer.values();

  private final List<Remote> remotes;
  private final Map<LedgerName, DriverConnection> lineOfLedger;
  private final Trades trades;
  private final FinalAnswers answers;
  private final Report report;
  private final long lastMillis;

  /** How many instructions fall due before the end of each second. */
  private final int[] dueBySecond;

  private volatile long startNanos;
  private volatile @Nullable IllegalStateException failure;

  SharedReplay(
      List<Remote> remotes, Map<LedgerName, DriverConnection> lineOfLedger, List<Trade> trades) {
    this.remotes = remotes;
    this.lineOfLedger = lineOfLedger;
    this.trades = Trades.of(trades);
    answers = new FinalAnswers(trades.size());
    report = new Report(this.trades, answers);
    lastMillis = this.trades.lastMillis();
    dueBySecond = countDue();
    Parallel.forEach(remotes, remotes.size(), this::details);
  }

  @Override
  public PreparedReplay reportingEvery(Duration period) {
    report.every(period);
    return this;
  }

  @Override
  public FinalAnswers run(Consumer<String> progress, Runnable atTimeZero)
      throws InterruptedException {
    startNanos = System.nanoTime();
    long epochMillis = System.currentTimeMillis();
    remotes.forEach(
        remote -> remote.line().send(DriverMessage.GO, to -> to.writeLong(epochMillis)));
    atTimeZero.run();
    CountDownLatch busy = new CountDownLatch(remotes.size());
    for (Remote remote : remotes) {
      Thread.ofPlatform().daemon().name("hear-driver").start(() -> listen(remote, busy));
    }
    while (!busy.await(TICK_MILLIS, TimeUnit.MILLISECONDS)) {
      IllegalStateException failed = failure;
      if (failed != null) {
        throw failed;
      }
      if (now() > lastMillis + SILENCE_MILLIS) {
        throw new IllegalStateException("a driver has fallen silent");
      }
      describe(progress);
    }
    return answers;
  }

  @Override
  public long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void details(Remote remote) {
    remote
        .line()
        .send(DriverMessage.TRADES, to -> DriverTrades.write(trades, remote.assignment(), to));
    try {
      DriverMessage signal = remote.line().next();
      if (signal != DriverMessage.READY) {
        throw unexpected(signal, remote.line());
      }
    } catch (IOException e) {
      throw failureOf(remote, e);
    }
  }

  private void listen(Remote remote, CountDownLatch busy) {
    DriverConnection line = remote.line();
    try {
      for (DriverMessage signal = line.next(); signal != DriverMessage.DONE; signal = line.next()) {
        switch (signal) {
          case TICKET -> passTicket(line.in.readInt(), line.in.readUTF());
          case TOLD ->
              tell(line.in.readInt(), line.read(PARTIES), line.read(ANSWERS), line.in.readInt());
          case FOUND -> find(line.in.readInt(), line.read(PARTIES), line.read(ANSWERS));
          case REFUSED -> refuse(line, line.in.readInt(), line.read(PARTIES), line.in.readUTF());
          default -> throw unexpected(signal, line);
        }
      }
      busy.countDown();
    } catch (IOException | RuntimeException e) {
      failure = failureOf(remote, e);
    }
  }

  private void passTicket(int trade, String ticket) {
    lineOfBuyer(trade)
        .send(
            DriverMessage.TICKET,
            to -> {
              to.writeInt(trade);
              to.writeUTF(ticket);
            });
  }

  private synchronized void tell(
      int trade, TradeSide party, FinalAnswer answer, int acceptedMillis) {
    answers.accept(trade, party, acceptedMillis);
    report.tell(trade, party, answer, now());
  }

  private synchronized void find(int trade, TradeSide party, FinalAnswer outcome) {
    answers.find(trade, party, outcome);
  }

  private void refuse(DriverConnection from, int trade, TradeSide party, String reason) {
    long atMillis = reason.equals(Replay.NO_TICKET) ? trades.buyerAtMillis(trade) : now();
    synchronized (this) {
      answers.refuse(trade, party, reason, atMillis);
    }
    if (party == TradeSide.SELLER && !lineOfBuyer(trade).equals(from)) {
      lineOfBuyer(trade).send(DriverMessage.NO_TICKET, to -> to.writeInt(trade));
    }
  }

  private void describe(Consumer<String> progress) {
    String line;
    synchronized (this) {
      long nowMillis = now();
      if (!report.isDue(nowMillis)) {
        return;
      }
      int second = Math.clamp(nowMillis / 1_000 - 1, 0, dueBySecond.length - 1);
      line = report.describe(nowMillis, Math.max(dueBySecond[second], answers.count()));
    }
    progress.accept(line);
  }

  private DriverConnection lineOfBuyer(int trade) {
    return requireNonNull(lineOfLedger.get(trades.buyerLedger(trade)));
  }

  private int[] countDue() {
    int[] due = new int[(int) (lastMillis / 1_000) + 1];
    for (int trade = 0; trade < trades.size(); trade++) {
      for (TradeSide party : PARTIES) {
        if (party.atMillis(trades, trade) != Trade.ABSENT) {
          due[(int) (party.atMillis(trades, trade) / 1_000)]++;
        }
      }
    }
    for (int second = 1; second < due.length; second++) {
      due[second] += due[second - 1];
    }
    return due;
  }

  private static IOException unexpected(DriverMessage signal, DriverConnection line)
      throws IOException {
    return new IOException(
        signal == DriverMessage.FAILED ? line.in.readUTF() : "it sent " + signal);
  }

  private static IllegalStateException failureOf(Remote remote, Exception cause) {
    return new IllegalStateException(
        "the driver at " + remote.name() + " failed: " + cause.getMessage(), cause);
  }
}
