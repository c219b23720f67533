# A batch that is sent again can run out of order

## Found by

A check of clients.

## How it showed

The reply to two moves was lost. The first had been refused, and in the second copy it was booked with the funds of the move behind it.

## Cause

A refusal leaves no trace, so the second copy is judged against books that have the first copy's later items.

## Fix

A resent batch of moves follows a `Resent` command in its log entry. The ledger first finds which of its moves are booked already, and judges each other move as if those behind it had brought nothing. Only moves need this: no account or instruction lifts the refusal of one before it.

We first meant to keep each batch's refusals under an id. That is new replicated state, and a flood of refusals would push out the one that mattered. Looking the moves up before the write would race with a first copy that is logged and not yet committed.

## Test

`RefusedMeansNotDoneTest.aBatchThatIsSentAgainKeepsItsOrder`, and `itsMovesStillSpendWhatWasThereAndWhatThoseAheadBring`.

## Cost

If a batch repeats an older move, and a new move ahead of it needs those funds, a resent copy leaves the new one in doubt. Sending it again books it.

## A repeat within the batch

The first fix counted a move twice if its batch held it twice, so a refused move could still spend what one behind it had brought. Counting it at its first place was wrong too, as a check of that fix showed: it may have been booked at its second.
It now counts as credited at its last place and debited at its first: `RefusedMeansNotDoneTest.aMoveThatIsRepeatedInItsBatchCountsOnce`, and the test after it.
