# An extended trade expired at its backup's deadline

## Found by

A tester of the fixes to matching, before any release had them.

## How it showed

A sale was amended to a later deadline after the backup, and matched. After a rebuild its first version expired, and the amendment got `nothing_to_amend`.

## Cause

The ledger trusted a deadline that lost work had changed.

## Fix

In a quarantine, an unmatched instruction by name does not expire. It has nothing locked, and says that it waits for the rebuild. Its amendment can replace it until `clear-alarms`, and otherwise it expires then.

Taking the amendment after the expiry was rejected, since an outcome never changes.

## Cost

Such an instruction is told of its expiry after its deadline, by as long as the quarantine lasts.

## Test

`RebuildOpenMatchesTest.anAmendmentGetsItsMatchBackThoughTheBackupsVersionIsTooLate`, and the test after it.
