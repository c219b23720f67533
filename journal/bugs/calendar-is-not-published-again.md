# A calendar is not published again

## Found by

A tester of what the system assumes of other standards, on real processes of `f7c1955e`.

## How it showed

After the JDK's table of time zones had changed, `calendar` with the same settings exited 0 and published nothing. The day closed an hour early.

## Cause

The command decided by itself that nothing had changed, without the zone's offsets.

## Fix

It sends the calendar whenever an option is given. The depository already ignores a true repeat.

## Test

`RulebookTest.theSameSettingsAreStillSentToTheDepository`.
