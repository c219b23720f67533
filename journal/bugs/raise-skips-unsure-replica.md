# `limits --raise` went ahead without a running replica's check

## Found by

Our own reading.

## How it showed

A process that could not hear its peers answered `limits/prepare` with 503, since it could not learn its other ledgers' limits. The command raised the limit and exited 0.

## Cause

It took every failure but a refusal of the value for a replica that is down.

## Fix

It goes on only if that replica does not give its status either.

Two bare `POST limits/raise` at once, at different processes, can still overcommit a shared heap. That breaks no promise: the manual says that this call checks one replica, and to send `limits/prepare` to each first, which keeps the room.

## Test

`PackedProcessesTest.aRaiseIsRefusedWhileARunningReplicaCannotCheckItButNotOnceThatIsDown`.

## Cost

A memory raise waits for a shared process that is cut off or catching up, unless it is stopped. One that cannot even check an issued token counts as down.
