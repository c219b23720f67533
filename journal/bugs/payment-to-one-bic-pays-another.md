# A payment to one firm's BIC was paid to another

## How it showed

On real processes of `6aef3980`, with no fault. Alder had an unmatched payment to `BIRCGB2L`. It revoked birch, and added cedar's card under that name. Cedar was shown the payment before any release, accepted it, and got USD 5,000.

A matched payment stayed with the revoked ledger instead. Once it was released, it locked its cash for that ledger's secret again and again, and the true payee was never paid.

## Cause

A revoked name's number, and so its open instructions, went to any later card of that name.

## Fix

[A counterparty is one ledger for good](../one-ledger-for-good.md).

## Test

`HandedOverNameTest`, the simulator's `HandedOverNames`, and `planted/a-name-takes-its-trades-along.patch`.
