# Diverged books were copied before a slow peer could dispute them

## Found by

Our own reading, of the fix for [diverged-answers-first](diverged-answers-first.md).

## How it showed

A leader with wrong books gave a copy while its only witness was paused for 2 s. The two then outvoted the sound replica. Books that had changed outside any entry were copied at once.

## Cause

Any failure to confirm them, and not only a lasting silence, was taken to mean that no peer was left. Silence meant 500 ms.

## Fix

Only 3 s of silence does, and the replica then warns. Books that have changed outside the log are never given. [Refusing every unconfirmed copy](../confirming-the-books.md#copies) was tried, and stopped sound ledgers.

## Test

`ConfirmationTest.aPeerThatIsOnlySlowHasItsSayBeforeBooksAreCopied` and the two tests after it.

## Cost

A group whose only current books are unconfirmed recovers 2.5 s later.
