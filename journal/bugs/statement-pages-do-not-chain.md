# A holding in a paged semt.017 lacks its first or final balance

## Found by

A tester's scripts, `outside/statement-pages-do-not-chain` and `messages/paged-statement-lacks-final-balance`, at 57aff34f9.

## How it showed

A holding that moved on only one of two pages had an intermediate balance that no other page carried on.

## Cause

The mark went by the page, and pages are cut by time.

## Fix

A first pass counts each holding's movements, so a semt.017 reads its postings twice. A holding can still skip a page, since the schema has no entry without a movement. Sorting by holding would need the whole statement in memory or on disk.

## Test

`StatementApiTest.eachHoldingsBalancesAreFirstAndFinalOnItsOwnFirstAndLastPage`.
