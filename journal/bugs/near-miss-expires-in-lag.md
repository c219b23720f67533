# A trade whose guess is in vain can expire on a lagging network

## Found by

The outside check, on a busy machine. [Most of its losses were mended](../slow-syncs.md#when-a-guess-ends).

## How it showed

In the model, commits take 80 ms, and every ledger stalls for 600 ms every two seconds. Of 324 funded trades with deadlines 15 s away, ten expire. Three in ten had a common id on one side only.
Both parties are told in time, and nothing stays locked.

## Cause

Such a trade first guesses, then withdraws, then matches by notes, and then settles by READY. Together those can take more than its 8 s.
If both sides have the id and differ within the tolerance, only the clock ends their guesses. A ledger cannot tell that case from a counterparty that waits in line, so it errs both ways: rarely, it ends a guess that was right.

## Fix

The largest wait was the buyer's. It held its offer back for a second and eight lags, in case a ticket was on its way, while its seller went on guessing. A buyer with under ten seconds in hand now offers at once, and an offer with no id ends the guess that it fits.
With only the second change, 4 of the 324 expired. With both, none does.

If both sides have the id, a buyer that is short of time sends a `HINT` of its terms after a second, and goes on guessing. Its seller ends its own guess only if the terms differ, so no right guess is ended.
With three amounts in ten a cent apart, 15 expired before and 1 after. Hints from both sides gained nothing.

**Part is open.** On that network an exact guess can take 4 s, and a match by notes 7 s of the 8 that there are. A ledger cannot tell which it will be when it takes the instruction.

We tried hinting as soon as a guess begins on a lagging route, with every amount a cent apart.

| Who hints at once | Unsettled |
|---|---|
| Nobody, as shipped | 54 |
| The buyer | 42 |
| Both sides | 23 |
| Both, but only with time for no more than one attempt (`experiments/hints`) | 40 |

None was kept. Each adds notes to right guesses just when a route lags, and none ends the loss. In the losses that we traced, the guess had ended within 3 s, and the notes then took 4 s more.

Since `30d361b4` none of those expires. The buyer's wait before its offer had been counted from its instruction, and had grown with the lag of any stall. It now ends when ten seconds are left.
With deadlines 14 s away 25 of the 324 still expire, and with 13 s, 118.

In a lasting overload, most such trades expire, [whatever the hints](../one-hint.md).

## Test

`OverloadTest.evenWithDeadlinesFifteenSecondsAway` and `evenIfAllDoWithDeadlinesFifteenSecondsAway`. `soDoesOneWhoseAmountsDifferUnderOneId` has the hint. `orFourteen` is expected to fail, and so is `OverloadByNameTest.aFloodInWhichSomeAmountsDiffer`.
