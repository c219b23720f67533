# An amendment follows an alias to another firm

## Found by

A tester of the cards, on real processes of `1d586709`.

## How it showed

A payment named birch's BIC. The operator added birch's card again without that BIC, and cedar's with it. `amend --amount` then paid cedar.

## Cause

An amendment is a whole instruction, so its name was looked up again. The only check was that the first counterparty still had a card.
It also compared only the spelling: after a revocation, an amendment that gave the party's name in place of its BIC went to that name's next holder.

## Fix

An amendment that gives its earlier name, or any name of its counterparty's, is refused unless that still means the same ledger. A name of a different party still changes the counterparty, as a desk that chose the wrong one needs.
Keeping the first ledger silently would leave an instruction that shows one firm's BIC and pays another, with new terms that the desk may have agreed with the second.

## Test

`HandedOverNameTest.norDoesOneFollowAnAliasThatHasMovedToAnotherCard` and `norOneThatGivesAnotherOfItsCounterpartysNames`.
