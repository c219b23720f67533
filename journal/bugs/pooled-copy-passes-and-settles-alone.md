# A message that is sent again with a pool's link passes as a copy

## Found by

A tester's script, `clients2/pooled-copy-passes-and-settles-alone`, at 57aff34f9.

## How it showed

It was accepted and stayed a trade of its own, while the rest of its pool waited.

## Cause

The pool is no part of what a copy must repeat.

## Fix

A pooled message under the reference of an instruction that came alone is a conflict.

## Test

`PoolsTest.anInstructionThatCameAloneJoinsNoPoolByBeingSentAgain`.
