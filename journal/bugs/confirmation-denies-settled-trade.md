# The confirmation of a settled trade was refused for good

## Found by

A check of the last fixes of 0.3.0.

## How it showed

A buyer had booked its shares, and was cut off from the central bank. The seller had its sese.025. The buyer's was a 404 with `retry: false`, and its sese.024 was `Pdg` and not `Mtchd`.

## Cause

A fresh look-up gave such a trade as `locked`, and the ISO 20022 endpoints read only the status.

## Fix

The second leg is [overdue a second after the first](../a-leg-to-come.md), and a look-up waits for that. The confirmation fails with `not_fresh` and says why. The advice is `Mtchd` and `SETT`.

## Test

`LookUpTest.itsConfirmationIsNotDenied` and `itsAdviceIsMatchedAndSettled`, in `server`.
