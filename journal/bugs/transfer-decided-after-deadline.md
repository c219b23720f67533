# A transfer's outcome was open after its deadline

## Found by

A check of clocks.

## How it showed

The receiver was cut off from the depository, and the roots from each other. The receiver's link came back first, 10 s after the deadline, and the transfer settled.

## Cause

As in [late-transfer](late-transfer.md): nothing but the cash root's watermark ended the match.

## Fix

The depository alone decides a transfer, so it now also refunds one by its own clock, on timers apart from those of trades. Trades still end only on the cash root's word, or one leg could settle without the other. The model lets a transfer lapse at the depository at any moment, and its properties hold.

## Test

`LateTransferTest`, whose first case cuts both links.
