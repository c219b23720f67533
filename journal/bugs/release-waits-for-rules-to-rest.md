# A release by ISO 20022 had no answer while rules kept changing

## Found by

An older test, after the fix for [a racing cancel](racing-cancel-skips-its-checks.md). No release had it.

## How it showed

With the rule of totals changed after each read, a `sese.030` was read and logged again without end.

## Cause

The checksum that guards a judged request covered the ledger's rules and cards. Only the note of a rejected cancel depends on them.

## Fix

`Premises` says whether they count, and they count only beside a cancel. A cancel is still judged again for each such change that overtakes it.

## Cost

One byte in the log entry. A hold or a priority no longer has every card read for its checksum.

## Test

`MessagesTest.aReleaseUsesUpItsIdThoughARuleChangesJustBeforeItIsLogged` and `StatedTermsTest.aChangeOfRulesStopsOnlyRequestsThatMayBeTurnedAway`.
