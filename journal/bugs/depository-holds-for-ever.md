# A rebuilt depository holds trades that the cash root does not

## Found by

The simulator: `./tidewater simulate --seeds 37 --aim lost-dividends,wide-loss`, at `453b2d635`. It was one seed of 45.

## How it showed

Long after a wide loss, the depository still listed five trades as held, with no child or leg. The cash root listed none. The depository refuses to decide such a trade, so its alarm `suspense` stays, and a dividend may wait behind it.

## Cause

This seed has not been traced. Another with the same symptom came from a `HOLD` that crossed the depository's proof of the trade, after both roots were rebuilt from backups of different ages. That case is mended, and had nothing to do with dividends.

## Test

There is none for this case. `RebuildLateWordsTest.aHoldThatCrossesTheDepositorysProofLeavesNothingHeld` has the mended one.
