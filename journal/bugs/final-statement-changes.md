# A final statement gained a movement

## Found by

A check of clocks.

## How it showed

With one slow clock and another replica down, a move was dated inside a period that had been called final.

## Cause

A period was final by the agreed time, which no entry recorded, and an idle ledger logs nothing.

## Fix

A period is final only once the log's own time has passed it. A request for one that ended a minute ago commits a tick if need be, and reads again.

## Test

`LogTimeTest.aTickBringsAnIdleLogUpToDate`, and `StatementApiTest.aPeriodIsFinalOnlyOnceTheLogHasPassedIt`.

## Cost

Such a request at an idle ledger costs one commit.
