# A priority was lost in a stall of the cash root

## Found by

A check of the core.

## How it showed

The cash root was paused for 16 s. On 9 of 20 accounts that had cash for one of two purchases, priority 0 then settled and priority 9 expired.

## Cause

The bank refused the bid, but the buyer's own links were well. So it sent its EXPECT, took the silence for an absent seller, and let its lien lapse. Whichever seller's back-off ended first after the stall won.

## Fix

A party with a priority that retries asks its parents for their lag, and a ledger whose way up has stalled says so in its PONG. A ledger that is pinged pings in turn, so the news reaches any depth. The lien is renewed until the longest back-off has passed since the stall.

A second bid would have been the plainest probe, but a tag may be used only once. Keeping the lien for a fixed time after a refusal would fail in a longer stall.

## Test

`ReservationTest.soDoesOneWhoseBidIsRefusedByAStallFurtherUp`, and the two tests after it.

## Cost

After a stall, a higher priority whose seller is absent holds lower ones up for about 5 s. A quiet link carries a few more PINGs.
