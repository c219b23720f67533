# A rebuilt depository held trades that the cash root did not

## Found by

The simulator: `./tidewater simulate --seeds 37 --aim lost-dividends,wide-loss`, at `453b2d635`. It was one seed of 45.

## How it showed

Long after a wide loss, the depository still listed five trades as held, with no child or leg. The cash root listed none. The depository refuses to decide such a trade, so its alarm `suspense` stays, and a dividend may wait behind it.

## Cause

Both roots were rebuilt from backups of different ages. The cash root repeated `HOLD` for a trade just as the depository sent its proof of it. The cash root took the proof and said no more, while the depository took the `HOLD` as news. Dividends play no part.

## Fix

The first fix had the depository ignore a `HOLD` for a trade that it had ended. But it forgets those once it waits for nobody, which this seed showed. The cash root now also answers each such proof with `RELEASE`.

## Test

`RebuildLateWordsTest.aHoldThatCrossesTheDepositorysProofLeavesNothingHeld` has the first case. The test after it has the second, which needs two trades: the cash root takes the first proof, and so repeats `HOLD` for the other. `model/crossing.pml` fails without the `RELEASE`.
