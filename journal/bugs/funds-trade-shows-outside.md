# A trade between two funds showed at the depository

Found by a tester of matching by name.

## How it ended

In 0.6.0 nothing goes by name under a card of 0.4.0, so what this page says of such cards, and their tests, are gone. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## How it showed

Two funds of one institution added a shared directory of cards, and traded by name. The depository's statement had both sides.

## Cause

Only a name that was on no card was checked against the institution, and a fund does not know its siblings.

## Fix

Each ledger asks its institution whether a pair's other door is open there too. If so, both ends refuse the other's name, and neither calls nor answers. Names could not tell this, since a card may bear any.

A door opens 250 ms after its card is added, which left a race. A card now bears [its institution's key](../one-trunk.md), so a sibling is known as the card is added. Doors are asked about only for the sake of cards that 0.4.0 printed.
With such a card nothing guesses until its door is open, and a guess answers no lock once the other is known for a sibling. That word shares a link with the shares, so it comes before any lock that follows READY.
A guess that begins while the word is on its way still sends its EXPECT to the roots.

## Test

`TrunkTest.aSiblingIsKnownTheMomentThatItsCardIsAdded`, `FundsMailTest.twoLedgersOfOneInstitutionDoNotTradeByName`, `norByACommonIdJustAfterAddingTheCards` and `norDoThoseThatHadEachOthersCardsBeforeTheUpgrade`. They replace `MatchingTest.fundsOfOneInstitutionThatHaveCardsTradeThroughTheRoots`, which demanded the leak. One case of `MailboxTest` wrote from an institution to its fund, and now writes to a neighbour.
