# A release that was refused while a pool waited lifts its block's hold

## Found by

A tester's script, `clients2/refused-release-of-pool-acts-later`, at 57aff34f9.

## How it showed

A release named revision 1, at which a held instruction starts. It was refused, and a held-up copy released the block.

## Cause

The refusal relied on clients naming the false revision that a waiting pool shows.

## Fix

The ledger notes a refused control that names a revision at which an instruction can start, and the block starts above it.

## Test

`PoolsTest.aReleaseThatWasRefusedWhileThePoolWaitedLiftsNoHoldOfItsBlock`.
