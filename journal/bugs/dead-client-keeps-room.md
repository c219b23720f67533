# A silent client could keep nearly all the room for requests

## Found by

Our own reading. A unit test then showed it.

## How it showed

A client stopped reading with replies just under the room's capacity. Others' large requests got 429 whenever two came together, and its connection stayed for up to an hour.

## Cause

A connection was closed only if the room was full when it was looked at. By then the refused requests had gone, and it was not.

## Fix

A credential that holds over half of the room is in the way once anyone has been refused.

## Test

`QuotaTest.oneThatHoldsNearlyAllTheRoomIsInTheWayOnceAnotherIsRefused`.
