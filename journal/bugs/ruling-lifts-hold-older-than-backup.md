# The ruling on a doubt lifted a hold from before the backup

## Found by

A tester of [the fix for a desk's hold](doubt-hides-desks-hold.md), on real processes of `6d1ad6fa`.

## How it showed

A sale was held, backed up and then amended. After a rebuild the amendment was in doubt. The operator released it as the runbook says, and it settled, though its desk had never released it.
Under four eyes the same tester saw the opposite: a trade that no desk had held needed a second release.

## Cause

A loss puts its own hold in the place of a desk's. The doubt hid that hold in step 3, and was taken to own it in step 4, unless an approval had changed its cause.

## Fix

Every hold shows in the quarantine, for step 3. Whatever is still held at `clear-alarms` stays held after the ruling, whoever placed the hold. So a trade that step 3 did not release always needs that second release.
Counting the loss's hold as the desk's at the ruling did not work, since the doubt's own hold has the same cause.

## Test

`RebuildOpenMatchesTest.theRulingOnAnAmendmentLeavesAHoldThatIsOlderThanTheBackup`.
