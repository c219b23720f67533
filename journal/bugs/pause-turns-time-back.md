# A pause backdated an entry

## Found by

A check of the clients' record.

## How it showed

After the leader and a follower were paused, a purchase sent 1.5 s after its deadline settled, dated 10 s before it was sent.

## Cause

A reply that had lain in the socket was taken for a fresh reading of a slow clock. With two readings the slower counted.

## Fix

A reply that took over 10 ms only bounds its sender's clock, between the append's departure and the reply's arrival. `LogClock` keeps what it thought before, within those bounds. Replies that are merely slow had dated entries some tens of milliseconds early in the same way.

## Test

`LogTimeTest.aReplyThatLayUnreadThroughAPauseBackdatesNothing`.
