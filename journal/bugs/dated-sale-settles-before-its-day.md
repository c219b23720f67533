# A dated sale settled outside its business hours

## Found by

A tester of matching. Testers of the core and of clients found it after the cut-off and on a closed day too, as `dated-sale-settles-after-cut-off` and `dated-sale-settles-on-closed-day`.

## How it showed

A sale that was scheduled for its opening settled at once, because the buyer had written a time or a deadline.

## Cause

A match took the side that gave only a date off the calendar.

## Fix

That side keeps its day's opening. If it stated no deadline, it also stops at each cut-off until the next opening. The other side may ask in vain meanwhile, as it does by ticket.

## Test

`ZonesTest`, which compares 60 drawn pairs in 27 zones with an hour-by-hour reading of the manual.
