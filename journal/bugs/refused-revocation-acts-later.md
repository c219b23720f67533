# A refused revocation acted later

## Found by

A tester of the core, on real processes of `0593de84`.

## How it showed

A revocation got 422 `unknown_counterparty`. The card was added, and a late copy revoked it for good.

## Cause

The refusal was not remembered.

## Fix

It is numbered like an instruction's, and a new try sends `after_refusal`. The command and the Java client do that.

**Open for adding a card.** One that got `card_conflict` can be added by a late copy, once the card that had its alias is revoked. The same remedy does not carry over as it is: under four eyes the refusal goes to the approver and not to the sender, and the ledger's own rotation sends the same command.

## Test

`CardsTest.noCopyOfARefusedRevocationActsOnACardThatIsAddedLater`, and the expected failure `noCopyOfARefusedCardIsAddedLater`.
