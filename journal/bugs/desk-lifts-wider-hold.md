# A desk lifts a supervisor's hold by holding first

## Found by

A tester's script, `secrets/desk-lifts-wider-hold`, at 57aff34f9.

## How it showed

After a reallocation out of the supervisor's sub-tree, a desk held the instruction and then released it.

## Cause

A hold passed to any sender that its holder did not cover.

## Fix

It passes to the least sub-tree that covers both.

## Test

`HoldStateTest`.
