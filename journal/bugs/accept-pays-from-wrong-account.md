# An accepted payment came from the wrong account

## Found by

A tester of the clients.

## How it showed

`--account A --cash-account B` paid from A.

## Cause

For a payment, `--account` overwrote the cash account.

## Fix

Giving both is a miscall.

## Test

`ByNameTest.aPaymentIsNotAcceptedIntoTwoAccounts`.
