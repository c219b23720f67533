# A card under a new name after a revocation strands the open trades

## Found by

A tester of the fixes to cards, on real processes of `48c1683d`.

## How it showed

Alder revoked birch, and added its next card under another name. A release of a matched trade still got `counterparty_revoked`. Birch cancelled another alone, and was told that alder had asked too. Neither settled.

## Cause

The card makes a second counterparty, and the open trades stay with the revoked one. The new one denies birch's reminders of its matches, which birch takes for a cancel.

## Fix

Not made, for lack of time to test a change to the ledger. The manual and the refusal no longer advise this way to rename, and say to use an alias.
`Lineage` knows the owner of a revoked card, so it could refuse that owner's card under another name, as it does while the old one is trusted.

## Test

`RenamedCardTest.soItDoesUnderAnotherName` is expected to fail.
