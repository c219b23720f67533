# The console called rows refused that then settled

## Found by

A check of the console, in headless Chromium.

## How it showed

With two replicas paused, three purchases were "3 refused". All three settled.

## Cause

The page printed one count, of the rows with any error.

## Fix

It counts the rows of the answer itself: in doubt, not taken yet, and refused. A file that is sent again after no answer says so to the ledger.

## Test

`ConsoleDoubtTest.rowsThatMayStillActAreNotCalledRefused` and `aFileSentWithoutAMajorityIsNotCalledRefused`.
