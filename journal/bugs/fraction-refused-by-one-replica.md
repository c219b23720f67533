# A fraction is refused by one replica's own list

## Found by

A tester of the core and a tester of the clients, on real processes of `f7c1955e`.

## How it showed

One copy of an issue of 1,000.50 was held up, and a second got 400, "has no decimals". The operator listed the bond and issued it under a new reference. The first copy then arrived, and was booked too.
Also, a replica that was cut off before a listing gave that 400 to a copy of a trade that had settled.

## Cause

`Orders` reads a quantity by the list that the answering replica has now. Its refusal never reaches the log, so it is neither current nor remembered.

## Fix

A replica reads a fraction of an ISIN that it has not listed with the decimals that it needs, and the ledger judges it. An unlisted ISIN is refused for good. One that is listed with other decimals is put off before its reference is looked at, so the next copy is read by the list and known for a repeat.
Comparing repeats by their shortest decimals would have changed the bytes of tickets and secrets, so that was not tried.

The cost: such a refusal now uses up its reference.

**Files.** Passing their rows on too was tried, and a tester showed that it was worse. A file with the whole quantities `1.500` and `3.000` was no longer refused whole, so 3 shares were instructed for the price of 3,000. A file is again judged by the replica's list.

The same went for a file that was refused by the calendar, the cards or the rule of totals. So a replica now logs the digest of any file that it refuses whole, with its options, before it answers. A copy that could pass finds that, unless it is a new try.
The entry has a checksum of those four things as the replica knew them. If the ledger's differs, the file is put off and read again. So whatever lets a copy pass comes later in the log than the refusal.

Using up the rows' references was the other choice. A corrected file would then have needed `after_refusal` too, and a malformed one may have no references to read.

The cost: each upload is hashed, a malformed one takes a log entry and a record that is kept for good, and it gets 503 in place of 400 while the ledger has no leader.

## Test

`RulebookTest.noCopyOfARefusedIssueIsBookedOnceItsIsinIsListed`, which was an expected failure, and `GazetteTest.aFractionIsJudgedByTheLedgersListWhateverItsReplicaHadHeard`.
`RefusedMeansNotDoneTest.noCopyOfAFileThatWasRefusedForAFractionActs`, which was one too, the two cases after it, and `CardsTest.aReplicasRefusalCountsOnlyOnTheGroundsThatTheLedgerHas`.
The script `fraction-row-lets-file-through` shows what passing rows on did.
