# A replica gave its peers pages from across a break in its history

## Found by

Our own reading, of the fix for [false postings](failed-restore-leaves-false-postings.md).

## How it showed

Only in a test. A disk with pages of an abandoned course refused to read them itself, and sent them to a peer that asked.

## Cause

A page for a peer was checked only by its checksum.

## Fix

The giver checks each page of postings against the next, and withholds all in that reply that come before a break. The taker asks another peer or the keeper. It costs one SHA-256 for each page.
False pages that lie more than one reply before the break would still pass. Only a disk that 0.4.0 spoilt can have any, or one that has copied from it.
So `upgrade` proves each replica's whole chain from its books backwards, while the old release still serves. A replica with a break refuses the release, and the message says to empty its disk.
A replica that was down during the upgrade has had no rehearsal, so it is audited as it switches, and does not start with a break. It reads all the postings on its disk before it rejoins, as does one that crashed in the middle of its switch. A break right beside a damaged page shows only once that page is mended.

## Test

`ForeignPagesTest.noPeerIsSentThePagesBeforeABreak` and `theAuditOfAnUpgradeFindsThemHoweverOldTheyAre`, and `SwitchAuditTest`.
