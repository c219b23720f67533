# An internal trade lost its priority in a stall

## Found by

A check of the core's record.

## How it showed

A fund's sale of priority 9 to its institution, and a delivery of priority 0 inside the fund, opened at one date. The link between the two ledgers was cut for 6 s across it.
Priority 0 settled and priority 9 expired, though its buyer was there throughout.

## Cause

`StallWatch` left out every internal trade, so that none would cause a PING outside its institution. The lien lapsed after 1.75 s, as if the buyer were absent. A link is called stalled only after 2 s.

## Fix

An internal trade with a priority that has been unanswered for 1.25 s sends its parent a PING, which does not ask onward. Its lien is renewed by the lag or the stall of that one link.
What the PONG says of links further up is ignored, or an outage outside the institution would keep an absentee's lien.

We did not renew the lien while the link has unacknowledged messages. A busy link always has some, so an absentee's lien would never lapse.

With `internal` of 2 or more, silence on a link above the first still looked like absence, since a PING cannot say how far to go. Such a trade now also sends `SOUND` four times a second, with the number of links left. Each fund answers with the lag on those links, and asks onward. Both ledgers of a link must run 0.5.0 or later.

## Test

`InternalPriorityTest`.

## Cost

One PING for a fund's unanswered priority. If an outside trade of that fund begins to ping within 125 ms of it, that trade's first PING is left out.
