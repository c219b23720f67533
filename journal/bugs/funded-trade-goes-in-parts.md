# A funded trade went in parts

## Found by

A tester's script, `payouts/funded-trade-goes-in-parts`.

## How it showed

A sale was short for 2 s while its buyer was on hold, and funded long before the release. It then went in parts, lost its other shares to a lower priority, and ended `partly_settled`.

## Cause

The buyer answered the old offer as soon as it was released.

## Fix

A side that has been asked first tries the whole for 2 s. An offer still cannot be taken back. That would need a new note, and a way to be sure that the other side has started no part.

## Test

`PartialSettlementTest.soDoesOneThatOfferedPartsAndWasFundedBeforeTheOtherSideWasReleased`.

## Cost

Parts start up to 2 s later after a release. A side that has offered, and is in a pause or on hold during those 2 s, looks just like a short one, and so still goes in parts.
