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

It is open. A guess that stayed open while its first note went would serve both cases, and is untried.

## Test

`OverloadTest.evenWithDeadlinesFifteenSecondsAway` is expected to fail.
