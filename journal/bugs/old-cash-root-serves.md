# The old machines of a recovered cash root can go on serving

## Found by

A check of `recover`, on real processes.

## How it showed

The cash root was recovered on new machines while the old ones were frozen, or still ran. The old ones then acknowledged 284 issues that the real books never had, and answered fresh reads, to a client with the old profile.

## Cause

A keeper refuses the connections of machines that a card has shut out, which to them is silence. Any other ledger then needs its referee's grant to go on uncovered. The cash root has no referee.

## Fix

The cash root gives up its keeper only once the depository has answered a fresh question (`Presence`), which it does not once it has the card.

That left machines that were uncovered already, at any ledger: they have no gate. So an uncovered ledger takes requests only for 4 s after it put a question that its keeper or its referee then answered. The cash root's fresh reads need the same.
It asks each second whatever its work, since a question for each write would tell a parent of local work. After an unproved recovery, `recover` waits those 4 s before it says that the ledger serves.

A virtual machine whose clock stands still while it is frozen has the rest of its 4 s when it wakes. It confirms no write then, since that needs a tag at its referee.
But a test showed that such a cash root still gave fresh reads. While uncovered, it now asks the depository for each batch of them, which costs that round trip.

## Test

`ComebackTest.aCashRootThatIsShutOutDoesNotGoOnWithoutItsKeeper`, `norDoesOneThatWasUncoveredAlready` and `oldMachinesThatWereUncoveredStopToo`. `UncoveredTest.machinesThatAreShutOutAnswerNothingEvenWithinTheirLease`.
