# A desk's fails left out its own accounts

## Found by

A tester of a desk's controls.

## How it showed

The middle office had sent the instruction.

## Cause

Fails were filtered by client alone.

## Fix

A fail records the path that its accounts share, and a desk that covers it sees it. Fails that 0.4.0 recorded have no path, and go by client.

## Test

`ByNameTest.aDeskSeesTheFailsOnItsAccountsWhoeverInstructedThem`.
