# 23:59:59 UTC, spelt with an offset, no longer means the cut-off

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

Such a trade settled after the cut-off, where 0.4.0 carried it over.

## Cause

A stated deadline and a cut-off are now different things, so that no outcome depends on the zone.

## Fix

None: it is a break, with its step in the changelog. The spelling that 0.4.0's own programs send, with `Z`, keeps its meaning.

## Test

None.
