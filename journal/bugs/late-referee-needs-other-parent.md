# A ledger whose referee answers late waits for its other parent too

## Found by

A tester's script, `witness3/late-referee-needs-other-parent`.

## How it showed

A covered institution restarted on its own disks while both parents were out of reach. Its referee came back as soon as it had a leader, and it became covered. But it kept `parent_unheard` and served nobody until the depository was back too, and a payment between two of its funds expired.

With the referee in reach from the start, it serves without the depository. 0.6.0 does the same.

## Cause

It has not been traced. `RollbackGuard.prove` may do nothing once `step` has cleared `mayBeOld`, or the start's proof may be dropped.

## Fix

None yet. A whole run and a granted turn should prove the books, however late the grant comes.

## Test

Only the script, which is in `finds/`.
