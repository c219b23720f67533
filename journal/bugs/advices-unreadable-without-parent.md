# Advices could not be read at all with a parent cut off

## Found by

A check of the fixes to files and clients.

## How it showed

`advice --after 0` printed none of the outcomes that the ledger held.

## Cause

The last page had become fresh, with no way to ask for less.

## Fix

Advices take `consistency=as_it_stands`, as other fresh reads do.

## Test

`RefusedMeansNotDoneTest.advicesThatReachTheNewestEventAreFresh`.
