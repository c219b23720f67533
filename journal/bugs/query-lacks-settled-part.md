# A sese.021 leaves out a part that has settled

## Found by

A tester's script, `mixed/query-lacks-settled-part`, at 57aff34f9.

## How it showed

With one leg of a part booked and a parent cut off, a query gave the parts before it as fresh. The JSON look-up rightly failed.

## Cause

The look-up had two tests for a half-booked settlement, of which a sese.024 had one and a query none.

## Fix

All use `Instruction.mayLackASettlement`. So a fresh sese.024 no longer says `SETT` for securities alone either.

## Test

`LookUpTest.itsAdviceFailsAsALookUpDoes`. Only the script has a part.
