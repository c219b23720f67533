package org.tidewater.harness.replay;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.harness.workload.Trades;

/** What each party was told and when, by its trade's index in the workload. Not thread-safe. */
public final class FinalAnswers {
  private static final FinalAnswer[] BY_ORDINAL = FinalAnswer.values();

  /** For a party whose ledger was not heard to take its instruction. */
  public static final int NEVER = -1;

  private final byte[] answers;
  private final int[] acceptedMillis;
  private final long[] millis;
  private final BitSet contradicted = new BitSet();
  private final Map<String, Integer> refusals = new TreeMap<>();

  /** By slot, for those that were told that only some had settled. */
  private final Map<Integer, Long> partQuantities = new HashMap<>();

  /** By slot, how those ended that were told nothing. */
  private final Map<Integer, FinalAnswer> unheard = new HashMap<>();

  private int count;
  private int settled;
  private long putOffs;

  public FinalAnswers(int trades) {
    answers = new byte[2 * trades];
    millis = new long[2 * trades];
    acceptedMillis = new int[2 * trades];
    Arrays.fill(acceptedMillis, NEVER);
  }

  public void accept(int trade, TradeSide party, int atMillis) {
    acceptedMillis[party.instruction(trade)] = atMillis;
  }

  /** When it heard that its ledger had taken it, or {@link #NEVER}. */
  public int acceptedMillis(int trade, TradeSide party) {
    return acceptedMillis[party.instruction(trade)];
  }

  /** What a look-up says of one that was told nothing. It still counts as never told. */
  public void find(int trade, TradeSide party, FinalAnswer outcome) {
    unheard.put(party.instruction(trade), outcome);
  }

  /** What it was told, or else what was {@link #find found}. */
  public FinalAnswer outcome(int trade, TradeSide party) {
    FinalAnswer told = answer(trade, party);
    return told == FinalAnswer.NONE ? unheard.getOrDefault(party.instruction(trade), told) : told;
  }

  /** The first answer stands. A later one that differs marks the trade as contradicted. */
  @SuppressWarnings("EnumOrdinal") // Never stored.
  public void tell(int trade, TradeSide party, FinalAnswer answer, long atMillis) {
    int slot = party.instruction(trade);
    FinalAnswer first = answer(trade, party);
    if (first == FinalAnswer.NONE) {
      answers[slot] = (byte) answer.ordinal();
      millis[slot] = atMillis;
      count++;
      settled += isSettled(trade) ? 1 : 0;
    } else if (first != answer) {
      contradicted.set(trade);
    }
  }

  public void refuse(int trade, TradeSide party, String reason, long atMillis) {
    refusals.merge(reason, 1, Integer::sum);
    tell(trade, party, FinalAnswer.REFUSED, atMillis);
  }

  /** Before it is told {@link FinalAnswer#PARTLY_SETTLED}. */
  public void tellQuantity(int trade, TradeSide party, long quantity) {
    if (partQuantities.merge(party.instruction(trade), quantity, (first, _) -> first) != quantity) {
      contradicted.set(trade);
    }
  }

  /** How much of the trade has settled, by that party's {@link #outcome}. */
  public long delivered(Trades trades, int trade, TradeSide party) {
    return switch (outcome(trade, party)) {
      case SETTLED -> trades.quantity(trade);
      case PARTLY_SETTLED -> partQuantities.getOrDefault(party.instruction(trade), 0L);
      case NONE, REFUNDED, REFUSED, LOST -> 0;
    };
  }

  /** The cash that goes with that. */
  public long paid(Trades trades, int trade, TradeSide party) {
    if (outcome(trade, party) != FinalAnswer.PARTLY_SETTLED) {
      return outcome(trade, party) == FinalAnswer.SETTLED ? trades.amount(trade) : 0;
    }
    return BigInteger.valueOf(trades.amount(trade))
        .multiply(BigInteger.valueOf(delivered(trades, trade, party)))
        .divide(BigInteger.valueOf(trades.quantity(trade)))
        .longValueExact();
  }

  public boolean isPartlySettled(int trade) {
    return answer(trade, TradeSide.SELLER) == FinalAnswer.PARTLY_SETTLED
        && answer(trade, TradeSide.BUYER) == FinalAnswer.PARTLY_SETTLED;
  }

  void countPutOff() {
    putOffs++;
  }

  /** How often a seller was told to try again later. */
  public long putOffs() {
    return putOffs;
  }

  public FinalAnswer answer(int trade, TradeSide party) {
    return BY_ORDINAL[answers[party.instruction(trade)]];
  }

  /** From the start of the replay. Meaningless if the answer is {@link FinalAnswer#NONE}. */
  public long millis(int trade, TradeSide party) {
    return millis[party.instruction(trade)];
  }

  /** When the later of the two was told. */
  public long finalMillis(int trade) {
    return Math.max(millis(trade, TradeSide.SELLER), millis(trade, TradeSide.BUYER));
  }

  /** Whether both parties were told that it settled. */
  public boolean isSettled(int trade) {
    return isSettled(trade, TradeSide.SELLER) && isSettled(trade, TradeSide.BUYER);
  }

  public boolean isSettled(int trade, TradeSide party) {
    return answer(trade, party) == FinalAnswer.SETTLED;
  }

  /** Whether both parties' instructions were taken, and then expired. */
  public boolean isRefunded(int trade) {
    return answer(trade, TradeSide.SELLER) == FinalAnswer.REFUNDED
        && answer(trade, TradeSide.BUYER) == FinalAnswer.REFUNDED;
  }

  public boolean isContradicted(int trade) {
    return contradicted.get(trade);
  }

  /** How many parties have an answer. */
  public int count() {
    return count;
  }

  public int settledTrades() {
    return settled;
  }

  /** How many instructions were refused for each reason. */
  public Map<String, Integer> refusals() {
    return Collections.unmodifiableMap(refusals);
  }
}
