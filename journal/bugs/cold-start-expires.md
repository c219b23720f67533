# An overloaded cold start lets a few accepted trades expire

## Found by

`experiments/overload/full-size cold`, which offers 25,000 trades a second by name to a network that has just started.

## How it showed

At `0a201260`, 35 and 24 of a million trades were taken on both sides and then expired, in time and for both parties. [Earlier builds](../one-budget-of-work.md#at-full-size) lost 174 to 1,221.

## Cause

It is not known for those that are left. `medium` at 10,000 a second, on eight cores, lost none.
The load model loses none at eight times what it first carries, and 687 at twelve times. Nearly all of those came in its first second and a half, before a ledger knew its route's speed. The real runs may have another cause.

## Fix

It is open. [One controller](../one-controller.md) halves the model's loss. That came after [refusing last retries](../last-retries.md) and [a fairer line at each host](../long-pauses-and-fair-lines.md). The next step is to print when each side of a lost trade was taken, at full size.

## Test

`OverloadByNameTest.andOneAtTwelveTimes` is expected to fail.
