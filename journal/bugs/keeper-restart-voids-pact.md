# An orderly restart of the keeper voided a pact

## Found by

A tester's script, `quorum/keeper-restart-voids-pact`.

## How it showed

One replica of three was dead, and a second was down when the keeper was stopped and started. The second came back on an empty or old disk, and stayed `probing`. No vouch could end that.

## Cause

A starter took any closed run to mean that the keeper had stood in for its partner at another start. But an orderly stop closes every run too, and so does a leader that opens the next.

## Fix

A closed run overrules a pledge only if the keeper has since named another. A group that went on without the partner and never covered itself again is left to the referee, which refuses the partner's books their next turn. That was already so with a silent keeper. It costs nothing.

## Test

`PactTest.anEmptyDiskRejoinsThoughTheKeeperWasStoppedMeanwhile`.
