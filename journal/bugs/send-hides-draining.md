# `send` does not say that a ledger is draining

## Found by

A tester's script, `messages/send-hides-draining`, at 57aff34f9.

## How it showed

A new sese.023 got `unknown_outcome` for over a minute.

## Cause

Every instruction that was put off counted as a doubt.

## Fix

The answer is the instruction's own error, unless something in the file may have acted. The doubt then gives that reason.

## Test

`IsoCopiesTest.aDrainedLedgerSaysSoUnlessPartOfTheFileHasActed`.
