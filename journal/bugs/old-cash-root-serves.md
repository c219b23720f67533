# The old machines of a recovered cash root can go on serving

## Found by

A tester of `recover`, on real processes.

## How it showed

The cash root was recovered on new machines while the old ones were frozen, or still ran. The old ones then acknowledged 284 issues that the real books never had, and answered fresh reads, to a client with the old profile.

## Cause

A keeper refuses the connections of machines that a card has shut out, which to them is silence. Any other ledger then needs its referee's grant to go on uncovered. The cash root has no referee.

## Fix

The cash root gives up its keeper only once the depository has answered a fresh question (`OtherRoot`), which it does not once it has the card. So with its keeper and the depository both out, it waits, as other ledgers do for their referees.

Old machines still serve if they were uncovered already, or if they uncover before the depository has the card. No neighbour hears them, so no trade settles there. Power them off before `recover`.
A process that was handed the card that revokes it could stop by itself. That is not built.

## Test

`ComebackTest.aCashRootThatIsShutOutDoesNotGoOnWithoutItsKeeper`. `ComebackTest.norDoesOneThatWasUncoveredAlready`, in `replica`, shows what is left, and is expected to fail.
