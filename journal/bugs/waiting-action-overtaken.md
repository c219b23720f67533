# A step of a corporate action was refused wrongly once it had waited

## Found by

A tester, in Chromium.

## How it showed

Approving an announcement whose record time had come too near said that nothing was waiting. Of two corrections that waited, approving the first made the second fail.

## Cause

The ledger dropped any request that the books would no longer take, as if it had been carried out already. Each correction named the revision from before both.

## Fix

An approved step goes on to the books, which give the reason. An approved correction names no revision, since that only shuts out late copies. A confirmation keeps its revision, because it vouches for all the positions.

## Cost

Of two corrections of one account, the one that is approved last stands.

## Test

`DividendApprovalTest`.
