# After a rebuild, a purchase by name could buy twice

## Found by

Following the disaster runbook on six real ledgers.

## How it showed

A purchase that had been matched by notes and paid was sent again, and came back on hold with no reason. Cancelled, it said `cancelled`. Released after its legs were allocated, it bought again.
The first version of an amended purchase or sale was not even held. A copy of an allocated trade got `reference_conflict`, though its look-up said unknown.

## Cause

An instruction finds its legs by hash. A payer by name takes its hash from a note, and both were lost.

## Fix

Neighbours keep each settlement's secret, so each side now leaves a `Mark` in it. `TAKE` carries the taker's, and `CONFIRM` the hash that results.
A mark has 42 bits for the instruction's version and 42 for its reference, masked with the ledger's seal key. The issuer's own part of the secret falls from 256 bits to 128.

A copy with the same version claims its legs, or is recorded as settled if an operator has booked them. Another version of that reference is refused, and dropped if the old books had it open.
One that finds only one leg can be neither released nor cancelled.

| Option | Why not |
|---|---|
| Hold every payer with a like leg, as before | It cannot tell a copy from a new purchase, so a person has to |
| Claim by terms | An equal purchase that had not settled would be told that it had |
| A via on every institution's LOCK | It costs every trade a message and four bytes of a posting, though a ticket and a guess need none |

A mark costs only trades that go by notes.
The version is the first bits of the offer's hash, so a parent that has the leg can tell it from a `SEEK` for that offer. `LostBooks` failed 3 seeds of 118 without that.
A ticket is confirmed once, so the new hash only renames it, and the model of matching is unchanged.

## A seller that leaves the mark out

Only the issuer can put the taker's mark in, and the taker sees the secret too late to object. The copy then looks new, and its legs wait for an operator. While the debit is in suspense nothing can lock that asset, so the copy bought again only after `suspense allocate`.

An allocation now puts on hold every open taker by name with the same assets and quantity, and each that comes in the keeping time, until an instruction has claimed those legs. It says that it may be a copy, and only a credential for the whole ledger releases it.
Nobody but a person can know, since a new and equal purchase has the same bytes.

| Option | Why not |
|---|---|
| Make the mark provable, and hold only for a forged one | A purchase by ticket or by a guess has none either |
| A via only on the LOCK of a purchase by notes | Its bank could tell how each trade was matched |
| Hold look-alikes of legs that are still in suspense too | The debit stops them already, and most such legs are soon claimed |

## Test

`RebuildByNameTest`, where `aCopyWhoseSellerLeftOutItsMarkDoesNotBuyAgain` bought 80 shares for 40 without the hold, and the seeds of `LostBooks` that trade by name.
