# Urgent small payments starve a large one, or expire for it

## Found by

Our own page on liquidity, which admitted the first half. The test of it showed the second.

## How it showed

An account gets 100 every minute, and just after each credit a payment of 100 comes with 30 s to go. A payment of 120 was still short after 60 credits.
With credits 20 s apart and 15 s to go, the large one got its turn, and a small one expired though the account covered it.

## Cause

A turn holds credits back for the large payment. It looks for covered payments that would expire only when one of its periods, of up to 10 s, has ended without progress.

## Fix

A turn now ends as soon as a payment that it keeps from funds has only its last 4 s left, whatever progress it is making. So no covered payment expires for it.

The starving remains, since no rule keeps both promises: that a funded payment settles, and that small ones do not starve a large one. Each small payment here is funded from its arrival until its deadline, which comes before the next credit.
If every one settles, the balance never passes 100. If it ever reaches 120, one that was funded has expired.

An operator chooses by priority. A turn never holds back a higher priority. A large payment with the higher priority takes the first balance that covers it, though it saves up no more than before.
Holding the small ones does save up for it.

## Test

`KnownWaitsTest.aLargePaymentGetsItsTurnAmongSmallOnesThatCannotWaitForTheNextCredit` is expected to fail. `TurnTest.aTurnThatIsClosingItsGapLetsNoCoveredPaymentExpire` has the part that is fixed.
