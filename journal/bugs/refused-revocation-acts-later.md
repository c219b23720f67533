# A refused revocation acted later

## Found by

A tester of the core, on real processes of `0593de84`.

## How it showed

A revocation got 422 `unknown_counterparty`. The card was added, and a late copy revoked it for good.

## Cause

The refusal was not remembered.

## Fix

It is numbered like an instruction's, and a new try sends `after_refusal`. The command and the Java client do that.

A card that got `card_conflict` could likewise be added by a late copy, once the card that had its alias was revoked. That refusal is now numbered too, under the sender and the whole card.
Under four eyes the waiting request keeps its sender, so a conflict at the approval, a rejection and a lapse all bind that sender's copies. The ledger's own rotation names no sender, and only adds cards that are trusted already.

A rotation or a retirement is refused by a replica, and is [remembered as a file's refusal is](fraction-refused-by-one-replica.md). Keys that went stale on their way now only put the request off.
The console's revocation sent no `after_refusal`, and now does.

## Test

`CardsTest.noCopyOfARefusedRevocationActsOnACardThatIsAddedLater` and `noCopyOfARefusedCardIsAddedLater`, which was an expected failure. `FourEyesTest.noCopyOfACardThatEndedUnaddedWaitsAgain` and `RefusedMeansNotDoneTest.noCopyOfARefusedRotationOrRetirementActs`.
