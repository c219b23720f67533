# A command that was run again after a rebuild traded twice

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

`instruct` works out a relative deadline afresh. Run again at a rebuilt ledger, it got a new ticket, and a sale of 100 shares took 200.

## Cause

The deadline is part of the secret, so the copy had another hash. Only a secret that was matched by notes showed its reference.

## Fix

The secret of every issuer by ticket bears its reference's mark, and a copy with other terms is refused. The desk states the first deadline, or the operator allocates the legs. That costs two hashes, two MACs and two blocks of AES for each such instruction, which has not been timed.
A guess can bear no mark, since both sides work it out. So when the quarantine ends, one whose legs are like those of an unclaimed settlement goes on hold as a possible copy.
A ledger that 0.4.0 began [marks no tickets](resent-sale-gets-another-ticket.md), and holds a possible copy of a sale in the same way.

## Test

`QuarantineTest.aSaleThatSettledIsNotTakenAgainWithALaterDeadline` and `aGuessThatComesAgainWithALaterDeadlineIsHeldAsACopy`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
