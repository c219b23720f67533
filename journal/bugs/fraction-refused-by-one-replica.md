# A fraction is refused by one replica's own list

## Found by

A tester of the core and a tester of the clients, on real processes of `f7c1955e`.

## How it showed

One copy of an issue of 1,000.50 was held up, and a second got 400, "has no decimals". The operator listed the bond and issued it under a new reference. The first copy then arrived, and was booked too.
Also, a replica that was cut off before a listing gave that 400 to a copy of a trade that had settled.

## Cause

`Orders` reads a quantity by the list that the answering replica has now. Its refusal never reaches the log, so it is neither current nor remembered.

## Fix

Not made, and not tried. A fraction of an ISIN that the replica has not listed should go to the ledger as written, to be refused there for good. That needs a repeat to be recognised whatever its decimals, and the same for the rows of files.

## Test

`RulebookTest.noCopyOfARefusedIssueIsBookedOnceItsIsinIsListed` is expected to fail.
