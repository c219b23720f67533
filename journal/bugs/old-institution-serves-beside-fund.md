# An institution serves old books beside a fund ledger that is ahead

## Found by

Seed 50300 at 11ecd6458, one of the last new seeds before the release of 0.6.0.

## How it showed

An institution with no keeper went back by 82 ms. It lacked one message to a fund ledger, and nothing that its parents had seen. It raised `child_ahead`, shut that link and served on, until its operator rebuilt it. The oracle demands that a ledger which must be rebuilt has judged no request since the blow.

A script then showed the worst case. The lost message settled a delivery to the fund ledger, which booked it. The institution's lock ran out, and it ended that delivery as `expired`.

## Cause

A delivery between an institution and its fund ledger moves no link to a parent. A parent's bookmark still covers it, but only answers to clients wait for the bookmark, and messages to neighbours do not. That leaves the time until the next bookmark. In the script, a blow at once goes unnoticed by the parents, and one after 100 ms, 1 s or 10 s halts the institution.

The fund ledger does know. But a child's word stops no ledger, and only a root has a [seal](../root-seal.md) by which a child can prove its word.

## Fix

[A decision waits for its witness](../outcomes-wait.md). An internal settlement reaches a fund about 45 ms later, and not at all while the institution reaches neither parent.

A tester's script, `mixed/old-institution-says-expired`, had shown the same on real processes, with no race: the gap stayed open while the parents were out of reach.

Both seeds were traced at 57aff34f9.

| Seed | What the old disks lacked | Now |
|---|---|---|
| 50300 | One SETTLED to the fund, which had left 66 ms before the blow | A settlement that the institution decided leaves only once old disks would halt |
| 51987 | One message from the fund, and the LOCKED that answered it. Nothing had settled | The institution still serves with that link shut, and says nothing false. The oracle allowed that only at a root, and now allows it wherever no settlement was lost |

## Test

`WitnessTest`, in `simulator`. `oldBooksHaltIfAChildHasBookedWhatTheyLack` is the first seed's case, and `anInstitutionThatLosesOnlyAMatchServesAndSaysNothingFalse` the second's.
