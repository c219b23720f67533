package org.tidewater.harness.audit;

import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;

/**
 * A fresh read must show each settlement of which its account was told before the read was sent,
 * and none whose buyer had yet to instruct when it was answered. Those in between may go either
 * way.
 */
public final class ReadAudit {
  private final Map<AssetPosition, Subject> subjects = new HashMap<>();

  private ReadAudit(List<TimedRead> readings) {
    readings.stream()
        .filter(TimedRead::isAnswered)
        .collect(groupingBy(TimedRead::subject))
        .forEach((position, own) -> subjects.put(position, new Subject(own)));
  }

  /** The workload's holdings must be all that the network held before the replay. */
  public static Check of(
      Workload workload, Pairing pairing, FinalAnswers answers, List<TimedRead> readings) {
    ReadAudit audit = new ReadAudit(readings);
    workload
        .holdings()
        .forEach(held -> audit.at(held.position(), subject -> subject.opening += held.amount()));
    for (int index = 0; index < workload.trades().size(); index++) {
      for (TradeSide party : TradeSide.values()) {
        if (answers.isSettled(index, party)) {
          Trade trade = workload.trades().get(index);
          // With no id, a seller may settle with another trade's buyer, before its own has come.
          TradeSide last = pairing == Pairing.WITHOUT_IDS ? party : TradeSide.BUYER;
          audit.book(trade, party, last.atMillis(trade), answers.millis(index, party));
        }
      }
    }
    Check check = new Check("every balance read was answered, and was fresh");
    readings.stream()
        .filter(reading -> !reading.isAnswered())
        .forEach(reading -> check.fail(describe(reading) + " was not answered"));
    audit.subjects.values().forEach(subject -> subject.judge(check));
    return check;
  }

  private void book(Trade trade, TradeSide party, long from, long told) {
    if (party == TradeSide.SELLER) {
      at(trade.sellerShares(), subject -> subject.debits.add(trade.quantity(), from, told));
      at(trade.sellerCash(), subject -> subject.credits.add(trade.amount(), from, told));
    } else {
      at(trade.buyerShares(), subject -> subject.credits.add(trade.quantity(), from, told));
      at(trade.buyerCash(), subject -> subject.debits.add(trade.amount(), from, told));
    }
  }

  private void at(AssetPosition leaf, Consumer<Subject> change) {
    AssetPosition group = leaf.topGroup();
    for (AssetPosition position : group.equals(leaf) ? List.of(leaf) : List.of(leaf, group)) {
      Subject subject = subjects.get(position);
      if (subject != null) {
        change.accept(subject);
      }
    }
  }

  private static String describe(TimedRead reading) {
    return reading.subject() + ", read at " + reading.sentMillis() + " ms,";
  }

  /** One balance that was read. */
  private static final class Subject {
    final List<TimedRead> readings;
    final Movements credits;
    final Movements debits;
    long opening;

    Subject(List<TimedRead> readings) {
      this.readings = readings;
      credits = new Movements(readings);
      debits = new Movements(readings);
    }

    void judge(Check check) {
      credits.accumulate();
      debits.accumulate();
      for (TimedRead reading : readings) {
        long least = opening + credits.certain(reading) - debits.possible(reading);
        long most = opening + credits.possible(reading) - debits.certain(reading);
        // By differences, because turnover may pass 63 bits although no balance does.
        if (Long.compareUnsigned(reading.balance() - least, most - least) > 0) {
          check.fail(
              "%s was %d, and should be from %d to %d"
                  .formatted(describe(reading), reading.balance(), least, most));
        }
      }
    }
  }

  /** A balance's movements in one direction. */
  private static final class Movements {
    private final Running begun;
    private final Running told;

    Movements(List<TimedRead> readings) {
      begun = new Running(readings, TimedRead::answeredMillis);
      told = new Running(readings, TimedRead::sentMillis);
    }

    void add(long amount, long begunMillis, long toldMillis) {
      begun.add(amount, begunMillis);
      // Within one millisecond, the read may have gone first.
      told.add(amount, toldMillis + 1);
    }

    void accumulate() {
      Arrays.parallelPrefix(begun.sums, Long::sum);
      Arrays.parallelPrefix(told.sums, Long::sum);
    }

    long possible(TimedRead reading) {
      return begun.at(reading.answeredMillis());
    }

    long certain(TimedRead reading) {
      return told.at(reading.sentMillis());
    }
  }

  /** A running total, kept only for the moments at which it will be asked for. */
  private static final class Running {
    final long[] sums;
    private final long[] moments;

    Running(List<TimedRead> readings, ToLongFunction<TimedRead> moment) {
      moments = readings.stream().mapToLong(moment).sorted().distinct().toArray();
      sums = new long[moments.length + 1];
    }

    void add(long amount, long fromMillis) {
      int found = Arrays.binarySearch(moments, fromMillis);
      sums[found >= 0 ? found : -found - 1] += amount;
    }

    long at(long millis) {
      return sums[Arrays.binarySearch(moments, millis)];
    }
  }
}
