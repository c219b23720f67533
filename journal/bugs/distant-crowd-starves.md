# Distance is taken for a queue, and a dated trade waits

## Found by

A check of the core's record.

## How it showed

Machines were 150 ms apart, with 20 other trades a second. Eight dated sales had no buyers. A ninth, funded and matched, settled 119 s after its date, with a deadline 180 s after it. Undated trades took 1.8 s.

## Cause

`Lag` takes a link's quickest round trip to be at most 250 ms, so a longer one shows as a queue that never ends. `Crowd` then never writes off the absentees that fill its first window of eight.
That leaves the starts that are owed whatever the window. With few waiting and a distant deadline, each step's share of those rounded to 0.

## Fix

The share now rounds up, so a crowd that has given way starts at least one party in about 20 s, and no longer overruns half of its time. The check's sale settled after 65 s, on a busy machine.

A crowd need not tell distance from other people's queue, since it causes neither. So it now aims at the least lag that it has heard since just before it began, plus its usual 63 ms. It excuses at most 250 ms in this way, which covers round trips of up to about 560 ms.

## Test

`BusyCrowdTest.theOnlyOneThatWaitsStartsLongBeforeADistantDeadline` and `aParentThatIsOnlyFarAwayHoldsNobodyBack`.

## Cost

Under lag, a crowd may start up to one party a second more than it needs to.
