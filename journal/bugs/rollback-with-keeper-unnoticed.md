# A ledger that went back with its keeper served old books

## Found by

A tester of the keeper, on real processes.

## How it showed

Machines and keeper were put back to a snapshot. Five confirmed moves were gone from a fresh read, and `condition` showed no alarm.

## Cause

A covered ledger never changed its tag, so the referee could not tell an old snapshot from a power cut.

## Fix

A covered ledger logs a fresh tag every 5 s, whatever its work, and gives it to the referee once the keeper has it. Nothing waits for that. An idle ledger and its referee each log one more entry every 5 s.

That left the last 5 s hidden. Every answer now waits until a parent holds a [bookmark](../bookmarks.md) past it, and books that lack a bookmark's entry halt. That page has the cost, and what no rule can notice.

## Test

`LostDisksTest.machinesThatGoBackWithTheirKeeperHalt` and `BookmarksTest.aRollbackWithTheKeeperIsNoticedThoughNoTagFollowedTheWork`.
