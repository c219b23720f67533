# A card under a new name after a revocation strands the open trades

## How it ended

In 0.6.0 a card of 0.4.0 continues no counterparty once it is revoked. Its instructions can be cancelled alone, and the other side's match ends when the next card is added. `StoredCounterpartiesTest.aRevokedCardOfTheOldReleaseStrandsNoTrade` shows that. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## Found by

A tester of the fixes to cards, on real processes of `48c1683d`.

## How it showed

Alder revoked birch, and added its next card under another name. A release of a matched trade still got `counterparty_revoked`. Birch cancelled another alone, and was told that alder had asked too. Neither settled.

## Cause

The card makes a second counterparty, and the open trades stay with the revoked one. The new one denies birch's reminders of its matches, which birch takes for a cancel.

## Fix

A revoked owner's card is refused under another name, as a trusted one's is, until another ledger has taken the old name over. That also stops a revoked key from coming back under a new name.
It stays open for a revoked card that 0.4.0 printed, which does not show its owner.

## Test

`RenamedCardTest` and `CardLineageTest.aNextCardUnderAnotherNameIsNoSecondCounterparty`. `aRevokedCounterpartyOfTheOldReleaseKeepsItsNameToo` is expected to fail.
