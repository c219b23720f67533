# Books that might be old judged requests after a failover

## Found by

The simulator's new guard, which demands that a ledger whose epoch ends has answered no request since it was struck: in 1 of the first 460 disasters.

## How it showed

A ledger lost every disk and loaded its keeper's copy. Its referee was lost too, so nothing could show that the copy was whole. Its first leader was killed, and the second took instructions and moves, in the old epoch.
The answers waited. The ledger was then rebuilt, and what it had judged stayed in its books. Had the keeper been behind, a move that was refused in the lost span would have been booked.

## Cause

A first leader takes no work until its turn is granted. A later leader cannot tell that turn from any other, and relied on the gate to hold the answers back. That was enough while every old request was judged again anyway.

## Fix

No leader takes a request while its turn is not in force. The answer had to wait for that in any case.

## Test

`UnprovedStartTest`.
