# A command run again after an amendment conflicted with itself

## Found by

A tester of the clients.

## How it showed

It said that the reference was first sent with another term.

## Cause

The command works its first deadline out from `instructed_at`, which an amendment reset.

## Fix

An amendment keeps `instructed_at`.

## Test

`AmendmentsTest.itKeepsTheTimeOfTheFirstVersionToTheEnd`.
