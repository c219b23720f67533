package org.tidewater.harness.replay;

import org.tidewater.protocol.value.LedgerName;

/**
 * One driver's part of a replay: the parties at some of the ledgers. Trades are named by their
 * index in that driver's own list, and any thread may call.
 */
public interface Share {
  /** For a replay that has no other driver. */
  Share WHOLE =
      new Share() {
        @Override
        public boolean drives(LedgerName ledger) {
          return true;
        }

        @Override
        public void passTicket(int trade, String ticket) {
          throw new IllegalStateException("there is no other driver");
        }

        @Override
        public void told(int trade, TradeSide party, FinalAnswer answer, int acceptedMillis) {}

        @Override
        public void found(int trade, TradeSide party, FinalAnswer outcome) {}

        @Override
        public void refused(int trade, TradeSide party, String reason) {}
      };

  boolean drives(LedgerName ledger);

  /** How many share the replay. Together they make as many requests as one alone would. */
  default int drivers() {
    return 1;
  }

  /** Asked at time zero. Both parties to a trade must name the very same deadline. */
  default long startEpochMillis() {
    return System.currentTimeMillis();
  }

  /** For a buyer whom another driver speaks for. */
  void passTicket(int trade, String ticket);

  /** Every outcome that an event stream brings, repeats included. */
  void told(int trade, TradeSide party, FinalAnswer answer, int acceptedMillis);

  /** As {@link FinalAnswers#find}. */
  void found(int trade, TradeSide party, FinalAnswer outcome);

  void refused(int trade, TradeSide party, String reason);
}
