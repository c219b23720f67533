# The Amend form paid from an account that a colleague had replaced

## Found by

A tester, in Chromium.

## How it showed

A user opened Amend, and a colleague then changed the cash account. The user sent a new securities account, or only another action. The old cash account paid, and nobody was told.

## Cause

Those fields stand for both accounts, so the form sent the other as it had been when it opened. It compared the number of the amendment with the ledger's, but not that of the reallocation. The ledger could not compare it either, so an amendment that was on its way undid a reallocation too.

## Fix

The form asks its user to look again if it would send an account and the accounts have changed. It sends `seen_reallocation`, and the ledger refuses an amendment that names another number than the instruction has. That number only rises, so every late copy is refused too.

The number travels in a part of `Reallocation` that an amendment did not use. A field of its own would have needed a ninth flag in the order's encoding. A check in the page alone would have left the race open.

The command `amend` and the Java client's `amend` send the number too. A file has no place for it, and other programs need not know of it. So an amendment that names none is refused if it would change the accounts of a reallocated instruction. That refusal is remembered, since the accounts could change back. To refuse every such amendment would have left files no way to amend a reallocated trade.

Two more forms sent what their user had not meant. Unticking Never in parts did nothing. An Oversight form whose rule could not be read sent its empty fields with no revision.

## Cost

Five bytes in an amendment that names the number. A program that means to change reallocated accounts by an amendment must name it.

## Test

`ConsoleAmendTest.aNewSecuritiesAccountDoesNotUndoAColleaguesCashAccount` and the two after it, `untickingNeverInPartsTakesItOff`, `AmendmentsTest.oneThatNamesAnEarlierReallocationIsRefused` and `ConsoleFormsTest.aRuleThatCouldNotBeReadIsNotReplacedByTheEmptyForm`.

`AmendmentsTest.oneThatNamesNoReallocationMustKeepItsAccounts` covers the other ways in.

[A second amendment](second-amendment-undoes-reallocation.md) still gets past the guard.
