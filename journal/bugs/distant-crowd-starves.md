# Distance is taken for a queue, and a dated trade waits

## Found by

A check of the core's record.

## How it showed

Machines were 150 ms apart, with 20 other trades a second. Eight dated sales had no buyers. A ninth, funded and matched, settled 119 s after its date, with a deadline 180 s after it. Undated trades took 1.8 s.

## Cause

`Lag` takes a link's quickest round trip to be at most 250 ms, so a longer one shows as a queue that never ends. `Crowd` then never writes off the absentees that fill its first window of eight.
That leaves the starts that are owed whatever the window. With few waiting and a distant deadline, each step's share of those rounded to 0.

## Fix

In part. The share now rounds up, so a crowd that has given way starts at least one party in about 20 s, and no longer overruns half of its time. The check's sale settled after 65 s, on a busy machine.

The false lag remains. Without the bound of 250 ms, a queue that stood from a link's first PING would be taken for distance. We did not try another way to tell them apart.

## Test

`BusyCrowdTest.theOnlyOneThatWaitsStartsLongBeforeADistantDeadline`. Its `aParentThatIsOnlyFarAwayHoldsNobodyBack` is expected to fail.

## Cost

Under lag, a crowd may start up to one party a second more than it needs to.
