# While one root was down, dated transfers in the other tree expired

## Found by

A check of the fixes to time and funds. 0.2.0 has the case of shares too. That of a fund's payments came with `60cbc6a3`.

## How it showed

With the cash root down, 200 funded transfers of shares fell due, and every fifth receiver was on hold. None of the other 160 settled (cash-outage-stops-share-transfers). With the depository down, about 100 of a fund's 320 covered payments expired, where 0.2.0 settles all (securities-outage-stops-payments).

## Cause

A ledger had one lag, the worst of both trees and of the link between the roots, and one window for all that falls due. An unanswered PING to the dead root closed that window, and the starts whose receivers were on hold filled what was left of it.

The case of shares had a second cause. The depository admitted no lock at all while the cash root's watermark was stale, so undated transfers failed too.

## Fix

Lag, the last known stall and the window are each kept by route: for trades, for transfers of securities, and for payments. A PONG carries all three lags. One lag for each tree would not do, since a transfer of shares does not need the link between the roots. One window would not either, since dated trades that do need the dead root would stand in front.

A stale watermark now stops only trades, since the depository ends a transfer by its own clock. It then forgets used attempts by that clock too, 14 s after their cut-off, or a long outage would fill it. By then its relay admits no lock with that cut-off.

## Test

`RouteTest.datedTransfersSettleWhileTheOtherTreeIsDown`, with each root or parent down, from an institution and from a fund.

## Cost

A PONG has 13 bytes instead of 5. A date with all three kinds of instruction starts up to three first windows at once.
