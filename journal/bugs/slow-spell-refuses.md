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

The rest is open. Work that is taken before a ledger can know of the spell cannot be refused afterwards, and a smaller window would refuse sales in every [short stall](../pacing-by-window.md#sales). Both parties are told `expired` in time.

## Test

`OverloadTest.aSpellAtAThirdOfTheSpeedLosesNoTradeThatBothSidesHadEntered` and `oneAtAFifthTellsNobodyLate`. `norDoesItLoseATrade` is expected to fail.
