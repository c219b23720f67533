# An allegement has no unmatched instruction behind it

## Found by

`simulate --seeds 70001-70700` at `c52189c4`. Seeds 70230, 70235, 70288, 70298, 70501 and 70687 fail in this way, and the other 694 pass.

## Cause

It is not known, and may be in the ledger or in `MatchJudge`. A seed stops at its first failure, so these do not show what accepting such an allegement would do.

## Test

`SeedsTest.anUnmatchedInstructionStandsBehindEveryAllegement` is expected to fail. It runs one seed, so a change to the code can make it pass by chance.
