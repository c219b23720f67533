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

A mark costs only trades that go by notes. It relies on the counterparty to put it in: if that one cheats, the legs wait for an operator, and the copy looks new.
The version is the first bits of the offer's hash, so a parent that has the leg can tell it from a `SEEK` for that offer. `LostBooks` failed 3 seeds of 118 without that.
A ticket is confirmed once, so the new hash only renames it, and the model of matching is unchanged.

## Test

`RebuildTest.ByNotes`, and the seeds of `LostBooks` that trade by name.
