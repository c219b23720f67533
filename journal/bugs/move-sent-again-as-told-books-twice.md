# A move that was sent again as told was a second move

Found by a tester of privacy and four eyes, and as `waiting-move-sent-again-books-twice` by a tester who tried other software's faults.

## How it showed

`move` with no `--reference` said to send it again to learn the result. That asked for another move.

## Cause

The command draws a reference for each run, and printed it only when the outcome was unknown.

## Fix

It now prints the `--reference` to give, and says that any other is a second request.

## Test

`ConsoleOversightTest`, in `aMarkedFileApprovesNothing`.
