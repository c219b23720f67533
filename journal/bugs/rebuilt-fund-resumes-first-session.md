# A rebuilt fund took up a session that it had forgotten

Found by a tester of [trunks](../one-trunk.md).

## How it showed

A fund added a card after its backup, heard of a sale, and was rebuilt. It added the card again, and its purchase never matched.

## Cause

A circuit's first session needs no call, so the seller never learned that it had to say everything again.

## Fix

A ledger that has ever been rebuilt calls on each new circuit. Its custodian can count those calls.

## Test

`TrunkTest.aRebuiltFundThatAddsALostCardAgainIsToldWhatIsOpen`.
