# Which accepted trades expire in an overload

**Decision: refuse a retry that has little time left, shorten the line for trades by name, and start a waiting trade sooner where commits are slow.** [The manual](../docs/internals/overload.md) has the rules.

## The problem

We ran about twenty loads of `LoadModel` three ways: by ticket, with common ids and with none. For each trade that both sides entered and that expired, we printed when each side was taken. There were three kinds.

| Kind | Case | Lost before | Change | After |
|---|---|---|---|---|
| One side is taken at a late retry | A stall of 2 s near capacity, with ids | 21 | A busy ledger demands 7.5 s in hand in the **wake** of any slow spell (`Spell`) | 0 |
| | A slow bank at six times its capacity, with no ids | 5,576 | 3.3 s more where the pair's channel is backed up | 0 |
| It waits too long in line | The same with ids | 291 | A line of 40% once an overload has lasted 4 s | 0 |
| | Commits of 750 ms that are not the disks' doing, with ids | 1,894 | The last call comes 16 commits before expiry | 0 |
| The network slows just after it is taken | A spell at a fifth, with no ids | 461 | A busy ledger allows 48 lags for notes, not 24 | 0 |
| | Commits of 750 ms, with no ids | 1,798 | The same | About 1,070 |

The last column is with all the changes together.

On real processes a cold start still lost 61. In every one, one side had been taken with under 4 s left, and nearly all were at one ledger. We think that it had settled too little to count as busy. Its books could not know that it was refusing, since a replica refuses without a log entry.
So the replica now remembers what it has put off (`LastRetries`). The wake stays for a client that moves to another replica.

## What failed

| Try | Result |
|---|---|
| Count the channel's wait for trades with ids too | The refused came back as one crowd. Behind a slow bank 7,886 were lost and 2,081 told late, against 291 and none |
| A last call of eight lags | It mended slow commits, but lost 20 to 144 in five cases of real queues |
| The shorter line for trades by ticket too | Open work fell from 26,919 to 12,099. But after a stall at half speed, 112 sales were refused for good that used to settle |
| A wake after any lag | It refused an urgent sale on an idle network whose outage had just ended |
| 5 s more where a channel is backed up | Behind a slow bank 218 a second settled, against 304 |

## A failover is not a lasting lag

Seeds 24 and 54 failed because a light ledger multiplied one failover's lag by 24, and refused a trade with no id that had 10 s in hand. A light ledger now counts the present lag once, and twice the time for which its route had lagged before that.

## What is left

[A slowdown after acceptance, and dated trades](bugs/flood-without-ids-expires.md). [The first second of a flood](bugs/first-second-of-a-flood.md) has since been mended.
Several of these cases lie near an edge: an unrelated change to notes moved one from 206 lost to none, and another from none to one.
