# A sese.031 quotes another priority than was asked for

## Found by

A tester's script, `outside/answer-quotes-another-priority`, at 57aff34f9.

## How it showed

A request for 0250 was quoted as 0004.

## Cause

The answer converted the ledger's priority back, and many numbers mean the lowest.

## Fix

A request keeps the number that it stated.

## Test

`IsoLinkTest.aReleaseThatWasMadeBeforeAHoldDoesNotLiftIt`.
