# An extended trade expired at its backup's deadline

## Found by

A tester of the fixes to matching, before any release had them.

## How it showed

A sale was amended to a later deadline after the backup, and matched. After a rebuild its first version expired, and the amendment got `nothing_to_amend`.

## Cause

The ledger trusted a deadline that lost work had changed.

## Fix

It is open.

## Test

It has none yet.
