# Share transfers were decided after their deadline

## Found by

A check of the clients' record.

## How it showed

The depository was paused until a deadline had passed. Of 300 transfers, 7 to 14 then settled up to 5 s after it.

## Cause

Only the cash root's watermark ended a transfer's match. The cash root sends none to a stalled link, so the claims that had queued were heard first.

## Fix

The depository alone decides a transfer, so it now also refunds one by its own clock, on timers apart from those of trades. Trades still end only on the cash root's word, or one leg could settle without the other. The model lets a transfer lapse at the depository at any moment, and its properties hold.

## Test

`LateTransferTest.aClaimThatWaitedOutAPauseOfTheDepositoryComesTooLate`.
