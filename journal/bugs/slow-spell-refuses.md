# A slow spell gets sales refused, and a deep one loses some that were taken

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Near capacity, [a slow spell of the disk](../syncing-beside-the-loop.md#the-last-sitting) left a backlog, and some sales were refused until it was too late for them.

## Cause

For 15 s more was offered than the machine could settle, so something had to be refused. That part is no fault. But the load model shows that trades which both sides had entered were lost too.
A window holds five seconds of work at the earlier speed. At a fifth of that speed it is 25 s, and a deadline 20 s away leaves 13.

## Fix

The [buyers' window](buying-branch-expires.md) keeps most of the excess unlocked. At 85% of capacity, with a spell of 15 s and turns as on one busy machine:

| Speed in the spell | Before: entered by both and expired; told late | After |
|---|---|---|
| A half | 179; 0 | 165; 0 |
| A third | 195; 0 | 0; 0 |
| A fifth | 12,292; 504 | 2,890; 0 |

Each run has about 27,000 trades. Where all processors are slowed alike, the losses were 133, 2,129 and 3,088, and are 21, 823 and 2,662.

The rest was mended by [one line for both sides](../one-line.md), in which a stall's sales wait and so need no large window. All that was lost at a fifth was taken in the spell's first six seconds, when 0 to 95 trades settled a second. That is much as a [short stall](../pacing-by-window.md#sales) looks, whose sales must be taken.
We tried smaller windows. None lost nothing, and a smaller one for sales refused some in a stall of 2 s:

| Seconds of sales; of purchases | Lost at a fifth: long turns; all processors | Refused in the stall |
|---|---|---|
| 5; 3, as they are | 2,890; 2,789 | 0 |
| 3; 3 | 79; 1,840 | 814 |
| 1; 3 | 181; 31 | 1,160 |
| 5; 1 | 1,583; 1,323 | 0 |
| 5; 1, following the last second's rate alone | 940; 647 | 0 |
| 3; 1, the same | 251; 450 | 428 |

A window of one second for purchases halves the loss. We left it, since it makes buyers hold a queue that sellers then cannot see, and has been run only in the model.

## Test

`OverloadTest.aSpellAtAThirdOfTheSpeedLosesNoTradeThatBothSidesHadEntered`, `oneAtAFifthTellsNobodyLate` and `norDoesItLoseATrade`.
