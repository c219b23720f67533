# A raise with a long timeout passed over a paused replica

## Found by

A check of the operator's tools.

## How it showed

With `--timeout 30`, `limits --raise` exited 0 though a paused replica had too small a heap. Its next start was refused.

## Cause

The handshake gave up after 10 s, so the call counted as not sent, and the replica as down.

## Fix

[The command dials each replica first](raise-blocked-by-dead-machine.md).

## Test

`PackedProcessesTest.norOneThatIsPausedForLongerThanAHandshakeMayTake`.
