/*
 * The textbook ladder, for contrast: each hop pays when it sees the secret and refunds on its own
 * clock. Both parties are honest, all clocks agree, and the only fault is delay.
 *
 * The seller holds the secret, so the lock that it claims has the earlier deadline. With
 * -DPROMPT=1 the secret always arrives within one rung, and the ladder is safe.
 */
#include "faults.pml"

#ifndef PROMPT
#define PROMPT 0
#endif

#define CASH_DEADLINE       1
#define SECURITIES_DEADLINE 2

mtype = { FREE, HELD, PAID, RETURNED }
mtype securities = FREE, cash = FREE;
byte clock;

inline become(leg, state) { leg = state; printf("> marks its lock %e\n", state) }

#define secretInFlight (cash == PAID && securities == HELD)

active proctype Depository() {
  d_step { become(securities, HELD) }
  if
  :: d_step { secretInFlight && clock < SECURITIES_DEADLINE -> become(securities, PAID) }
  :: d_step { clock == SECURITIES_DEADLINE -> become(securities, RETURNED) }
  fi
}

active proctype CentralBank() {
  d_step { securities == HELD && clock < CASH_DEADLINE -> become(cash, HELD) }
  if
  :: d_step { clock < CASH_DEADLINE -> become(cash, PAID) }
  :: d_step { clock >= CASH_DEADLINE -> become(cash, RETURNED) }
  fi
}

active proctype Time() {
  do
  :: d_step { clock < SECURITIES_DEADLINE && !(PROMPT && secretInFlight && clock == CASH_DEADLINE) ->
       clock++; printf("> reaches %d\n", clock) }
  od
}

active proctype Judge() {
  d_step { timeout -> require((securities == PAID) == (cash == PAID), half_done) }
}
