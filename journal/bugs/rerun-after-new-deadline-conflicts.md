# A command could not be run again once its deadline was amended

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

It failed, with advice that failed too.

## Cause

A deadline that counts from now is known again only by the stored one, which the amendment replaced.

## Fix

The ledger keeps a checksum of the first version, by which it knows a repeat. The first deadline is a whole second near `instructed_at` plus the term, so the command sends its terms with each such second, the likeliest first. The reference is in use, so none can be taken for new.

Keeping the first deadline would have widened every open row and every outcome. Leaving the deadline out of the checksum would have called another request a repeat.

The cost: a command with other terms takes up to about 70 requests to be refused.

## Test

`ByNameTest.aCommandCanBeRunAgainOnceItsDeadlineIsAmended`, which was an expected failure.
