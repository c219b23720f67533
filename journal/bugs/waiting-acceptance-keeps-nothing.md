# Two acceptances of one allegement were both taken

## Found by

A tester, by reading the code.

## How it showed

In a test, a second acceptance was taken while the first waited for its turn. It stayed open, and could match another trade.

## Cause

An acceptance kept its allegement only once it was open. An overload or a quarantine delays that.

## Fix

It keeps it from the moment that it is taken.

## Test

`RebuildOpenMatchesTest.anAcceptanceThatWaitsForItsTurnKeepsItsAllegement`. It makes the first wait by a quarantine. No test does so by an overload.
