# A late custodian moved shares with no cash

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

Both roots were lost, and the depository answered the cash root without a custodian. That custodian then showed a trade. With a seal only the shares were booked, and with none the trade was dropped.

## Cause

The cash root ignored that the depository lacked a child, and the depository passed on only trades that the cash root held.

## Fix

The cash root waits for the depository's missing children as for its own. The depository sends `DECIDED` for a late seal, and holds a late bare word for its own operator. Searches at the cash root last longer.

## Test

Two cases of `RebuildLateWordsTest`, and `LACK_IS_TOLD` in `rebuild.pml`.
