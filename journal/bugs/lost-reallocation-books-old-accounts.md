# A rebuild books a reallocated trade to its old accounts

## Found by

The review of [reallocation](../reallocation.md), which left it open.

## How it showed

An instruction was open in the backup. It was reallocated and settled in the lost span. The rebuild gave it its legs, on the old accounts, and look-ups and confirmations named those. Only a claim of the last version showed it.

## Cause

Every version has one hash, and nothing that a neighbour kept told them apart.

## Fix

The [code](first-claim-takes-legs.md) in a lock now includes the number of its reallocation. An open instruction takes its legs unaided only if that code shows its own version, or if the backup has it too far gone to be reallocated. Otherwise it waits for its claim. A claim of an earlier version than the code shows is refused.

A reallocated debit's posting keeps the code. Otherwise the via that a rebuilt parent is given would differ from the lock's, and show it the reallocation.

A receipt makes no lock, and a parent that was lost too has no code. There the claim is the desk's word on its accounts. A lock that 0.6.0 made has the first version's code, whatever its number.

No rule can do better there. Take a receipt that was reallocated in the lost span, and one that was not. A reallocation sends no message, so the backup and every neighbour hold the same bytes in both cases, and so does a claim of the first version. To refuse that claim would refuse every receipt's. A claim of the last version is told afterwards that the accounts need a move. Under four eyes for moves, a [second person](claim-changes-approved-accounts.md) sees the accounts of a claim that the books do not have open.

## Cost

Four bytes in the posting of a reallocated debit, and one test of a bit for each own debit. A receipt that was open in the backup now waits for its claim.

## Test

`RebuildReallocationTest`, and `PartsAfterLossTest.partsThatFollowedALostReallocationWaitForItsClaim`.

`KnownAccountIssuesTest.aClaimOfAReceiptsFirstVersionDoesNotCreditItsOldAccount` shows what is still open, and is expected to fail.
