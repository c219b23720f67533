# A cancel that races its instruction skips the checks of its terms

## Found by

A tester's script, `messages/racing-cancel-skips-its-checks`, at 57aff34f9.

## How it showed

A cancel with another account and quantity cancelled an instruction in 10 of 189 tries.

## Cause

The replica checked the terms at its read, and the log entry had none. Two copies of a sese.030 could pass the check of their id in the same way.

## Fix

The entry begins with a checksum of what was read: each instruction's terms, and the use of each id. If the books differ by then, the entry does nothing and the replica judges again. Checking the terms themselves in the ledger would have put aliases and ISO 20022 there.

## Cost

Two more brief look-ups for each request.

## Test

`IsoCopiesTest.aCancelIsHeldToTheTermsOfAnInstructionThatCameAfterItsRead` and `StatedTermsTest`.
