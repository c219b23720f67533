# A quiet ledger refused a trade as `overloaded` just after an outage

## How it showed

The simulator found it, in seed 142 at `fea2496a`, while CI searched for two planted bugs. A bank had been out, and a trade that had waited for it settled.
A second later, with nothing queueing, a funded sale with 10 s to its deadline got `overloaded`. The simulator demands that such a trade settles.

## Cause

The replica that is asked refuses from its own books, with no log entry. The books judge whether a lag is fresh by the log's time, and an idle log stands still.
So the lag of a PING that had waited out the outage stayed fresh, and bore out that trades were slow. The log itself would have taken the sale. It lasted for up to 2 s.

## Fix

Once the log has stood still for as long as a lag is kept, the two estimates that multiply the lag count it as nothing, and the log judges the request. Nothing changes in how an entry is applied.

## Test

`PacingTest.norByHowLongTheTradesThatWaitedOutAnOutageTook`, and seed 142. The estimate for a trade with no common id has the same fix, and no test of its own.
