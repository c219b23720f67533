# A settled purchase whose seller left out its mark is not found

## Found by

A review of the tests that [epochs](../epochs.md) replaced.

## How it showed

A seller's ledger broke the protocol, and confirmed a match under a hash without the buyer's mark. The trade settled, and the buyer's ledger was then lost.
The purchase's claim got `not_found`, and its legs stayed in suspense. The same purchase was then accepted anew, so it would settle a second time if the seller sold again.

## Cause

A purchase that was matched by notes is known only by [its mark in the secret](../epochs.md#whose-a-settlement-is). The seller chooses that secret, and the buyer learns it only once the trade has settled.

A guess that came again with a later deadline had the same fault. Its hash depends on its deadline, so nothing tied it to the legs in suspense.

## Fix

The purchase's own lock [bears a code](first-claim-takes-legs.md#fix) of its reference, which no seller can leave out. If whole legs with that code fit a request, both its claim and a new instruction are refused as `in_suspense`.
The code is short and covers no account, so it never books anything by itself. Once the operator has allocated the legs to the request's account, the claim answers `settled`.

A desk may also use a new reference, and a lost parent keeps no code. So a new trade by name is refused while an unclaimed one in suspense moved the same quantity of the same security the same way.
That refuses an honest look-alike too, but holds nothing and needs no ruling. It could not have settled yet anyway: the unclaimed trade's debit stops every lock of the asset that it paid with.

| Option | Why not |
|---|---|
| Hold every look-alike until an operator releases it, as 0.5.0 did | It went on after the legs were allocated, and needed the quarantine |
| Refuse by pair and common id | A settlement shows neither. Putting them in a guess's secret would break guessing with a counterparty on 0.5.0 |

## Tests

`RebuildByNameTest.itCannotBeInstructedAnewMeanwhile` and `aPurchaseWhoseSellerLeftOutItsMarkIsLeftToTheOperator`, and `ClaimTest.norCanAGuessWithALaterDeadline`.
