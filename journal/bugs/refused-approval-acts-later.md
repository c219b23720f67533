# A refused approval acted later

## Found by

A tester of the core, on real processes of `0593de84`.

## How it showed

The approval of a batch's second move got 409, since the first still waited. The approver rejected the first. A copy that a paused follower had kept then booked the second.

## Cause

A decision has no revision, and these refusals left no mark. That also went for a revoked maker, and for a move in doubt that was short.

## Fix

Each such refusal gives the request a new id: its digest, a hyphen and a count. An approval needs the present id, and a rejection takes any. `approve` looks the present one up, since each run is a new try.

A separate revision lost, since a program of 0.4.0 would never send it, though it does list ids. Calling these refusals doubtful would have let the copy act.

## Test

`FourEyesTest.noCopyOfAnApprovalThatCameOutOfTurnActsInItsTurn` and `noCopyOfARefusedApprovalActsOnceTheRequestHasANewMaker`.
