# The console could not revoke a name that had once been unknown

## Found by

A tester of the clients, in Chromium, on real processes of `a45120b9`.

## How it showed

After one refused revocation of a name, every press of Revoke said to send `after_refusal`.

## Cause

The page sent its changes of cards as plain requests.

## Fix

Each is a new try.

## Test

`ConsoleMatchingTest.anOperatorRotatesAndRevokes`, which follows a refused revocation.
