# A covered ledger came back whole, and froze

## Found by

Seed 50444 at 11ecd6458. 0.5.0 has the same rule.

## How it showed

A covered custodian lost its disks just after its parent had answered again. It loaded its keeper's run, lacked no message that had left it, and still froze as behind its parent by 13 messages. Only a rebuild would have ended that.

## Cause

Nothing is sent to a parent that is unheard, so the books note the most that it can hold, and a later leader takes anything more for a loss. The messages that waited had been cleared by the keeper long before. They left as soon as the entry that heard the parent was applied, though the keeper lacked that entry. The books that came back still took the parent for unheard, and found that it held too much.

## Fix

`LinkEnd` takes the parent for unheard until the entry that heard it is cleared too. A ledger that is uncovered clears each entry as it applies it, so it waits no longer than before. The model was not changed.

## Test

`AbsentRefereeTest.whatWaitedForAParentLeavesOnlyOnceTheKeeperKnowsThatItIsHeard`, in `replica`. Without the fix the ledger ends `BEHIND`.
