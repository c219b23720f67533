# A wrong vouch can splice two histories

## Found by

The tester of the second fixes to marks and clocks, in one run.

## How it showed

Two machines were rolled back with their `known/`, and vouched for while the third was away. New moves were acknowledged. When the third returned at a restart of all three, fresh reads gave 6,991 shares for 7,000, with no alarm.

## Cause

A vouch [skips the lost terms](term-reused-after-giving-up.md) only if it sees a mark. Without one the group uses a lost term again, and one position names two entries.

## Fix

None yet. Every vouch should skip them.

## Test

`KnownIssuesTest.writesThatAWrongVouchGaveUpAreNotSplicedInWhenTheirHolderReturns`, in `replica`, is expected to fail.
