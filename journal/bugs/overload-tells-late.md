# Deep overloads told parties late

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

[Two runs on too few machines](../separate-machines.md#too-few-machines) told 57 and 65 parties late. In the second, one fund said nothing for 7 s. Their logs are gone, so we looked for whatever gives the same signs. Two things do.

## Cause

- **A queue that nobody paced.** A lock that waits in a link for longer than its deadline cannot end in time. In the load model, three times the capacity of a buyer's bank told 15,491 parties late, and a spell at a fifth of the speed told 504.
- **A group with no leader** for as long as its answers were slow, which fits the silent fund. On real processes, 15 s of round trips of 1.4 s took 12 of 13 ledgers to term 8 or more, and 83 of 2,903 outcomes were late.

## Fix

Buyers [have a window too](buying-branch-expires.md), and elections [follow the round trip](thirty-terms.md). None of those three runs then told anybody late.

## Test

`OverloadTest.aFloodOfABuyingBranchSettlesAtCapacityAndTellsNobodyLate` and `oneAtAFifthTellsNobodyLate`, and `SlowGroupTest`.
