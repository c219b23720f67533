# A swallowed call shut a door for good

## Found by

The simulator's forging custodian, in seed 93. The cheat was then narrowed, so that it kept the address of a note that went down.

## How it showed

A pair's first note never arrived, though the custodian had long stopped cheating. The caller called for ever.

## Cause

A note used its box up, and a door's owner opened it again on hearing the call. If the call was lost below the depository, the depository had forgotten the door and its owner never knew.
In that moment the caller's custodian, which had seen the address, could also open the door as its own.

## Fix

A door stays open. Its address is odd, so every hop knows it for one. The depository passes one note a door in each 250 ms, and no hop adds one to a long queue.
Renewing doors on a timer would have woken every idle ledger.

## Test

`ChannelTest.aCallThatTheReceiversCustodianSwallowsIsMadeAgain` and `aHopThatKnowsADoorCanNeitherTakeItNorQueueNotesBehindIt`. The simulator's cheat forges addresses both ways again.
