# Overloaded processes lost every leader

## Found by

Our own runs, before the release of 0.1.0.

## How it showed

In [one overload](../timeout-squeeze.md#margins), packed processes lost all their leaders, and a write took 17 s. No turn was logged as slow.

## Cause

That run used the earlier Raft library, and its logs are gone, so its own cause cannot be shown. But answers that wait over a second in a queue, with no slow turn, had the same effect on the present core, for [as long as they lasted](thirty-terms.md).
Packed ledgers share their queues, so all would lose their leaders together.

## Fix

Elections [follow the round trip](thirty-terms.md#fix).

At `2c1d88f3` we repeated `scenario margins` once, with its 45 replicas on four cores of a machine at a load average of about 35. Capacity was 1,967 a second. At three times that, the slowest of 720 writes took 71 ms, and nobody was told late.
The failure had come in one run of several, so one run that passes shows little.

## Test

`SlowGroupTest.aLeaderWhoseAnswersTurnSlowKeepsTheLead`.
