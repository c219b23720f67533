# `limits --raise` went ahead without a running replica's check

## Found by

Our own reading, and a check of the operator's tools.

## How it showed

A process that could not hear its peers answered `limits/prepare` with 503, since it could not learn its other ledgers' limits. The command raised the limit and exited 0. A lagging replica answers an issued token likewise. Its next start was then refused, though `health` had given 200.

## Cause

It took every failure but a refusal of the value for a replica that is down.

## Fix

It passes over only a replica that it cannot reach, and names one that cannot tell. Our first fix asked for that replica's status instead, which an issued token does not get either. The second passed over one that outlasted a short `--timeout`, and [the third](raise-blocked-by-dead-machine.md) mistook a silent machine for a running one. `health` now checks the heap, as `/v1/ready` does.

Two bare `POST limits/raise` at once, at different processes, can still overcommit a shared heap. That breaks no promise: the manual says that this call checks one replica, and to send `limits/prepare` to each first, which keeps the room.

## Test

`PackedProcessesTest.aRaiseIsRefusedWhileARunningReplicaCannotCheckItButNotOnceThatIsDown` and the test after it, and `SmallHeapHealthTest`. `norDoesOneThatIsSentWithoutBeingPrepared` is expected to fail.

## Cost

A memory raise may have to wait for a replica that is cut off or catching up, unless that is stopped.
