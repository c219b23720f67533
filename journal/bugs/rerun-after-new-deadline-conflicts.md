# A command could not be run again once its deadline was amended

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

It failed, with advice that failed too.

## Cause

A deadline that counts from now is known again only by the stored one, which the amendment replaced.

## Fix

**Half fixed.** The command still fails, but says that the reference was sent before, how it stands, and that nothing new was instructed. To succeed it would need the first deadline, which is not kept past the outcome.

## Test

`ByNameTest.aCommandCanBeRunAgainOnceItsDeadlineIsAmended` is expected to fail.
