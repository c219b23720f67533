# Pacing trades that need notes

**Decision: a ledger measures how fast each busy channel carries notes. It refuses a trade with no common id unless there is time for four times its wait.**

## The problem

[A flood with no ids](bugs/flood-without-ids-expires.md) was all accepted, and four fifths expired. We first took the pacer's window for the cause.
In `LoadModel` with ample processors, two desks settled 949 a second with commits of 15 ms, and 528 with 30 ms. So the limit is the channel's 255 notes in a round trip, which shows as no lag.

## What each change gained

These are trades that both sides entered and that expired, in one deterministic run each. Each row adds to the one before.

| Change | Two desks, 3,300 a second | Syncs of 100 ms | Flood, long turns | A spell at a fifth |
|---|---|---|---|---|
| Before | 68,784 | 23,385 | 2,707 | 953 |
| Count the wait for the channel, and send offers by deadline | 171 | 0 | 1,218 | 955 |
| Allow 20 lags for the notes, and count the wait in line twice | 171 | 0 | 1,206 | 301 |
| Pace from a lag of 125 ms, and demand a second while notes wait | 0 | 0 | 0 | 300 |
| Allow 24 lags, and count the wait in line four times | 2 | 0 | 0 | 30 |

With deadlines 20 s away and commits of 30 ms, two desks still lost 155. The buyer's offers for sales that had been refused filled its channel, and its answers waited behind them. Advice now leaves the channel three quarters free, and none is lost.

## What failed

To judge by the recent peak of the lag refused trades on a light network that keeps stalling, and then took them with too little time. Of 324, 31 did not settle, against none.

## The cost

A trade with no id is refused sooner. Behind a slow bank, 280 a second settle where 527 did, since the seller now refuses trades that the buyer takes.
