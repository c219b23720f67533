# Unmatched sales

**Decision: EXPECTs end at a bounded pace, and each hop shares its room among those below it and tells the heavy ones their share.**
[The rules](#the-rules) are at the end.

## The problem

At `daf203f`, funded trades expired because of other people's, in two ways.

- Two institutions each left 199,000 sales with one deadline. The cash root ended every EXPECT in one entry, went through six elections and settled nothing for 10 s.
- Three clients of one bank each kept 175,000 sales, within their own limits. That filled the bank's 500,000 at the root, and every trade of its other clients expired with no sign of why.

The second is a sum that did not add up: each child was allowed as much as its parent was. Withdrawing a stalled child's EXPECTs had the shape of the first.

## Options for the room

| Option | Why not, or why |
|---|---|
| Larger limits | Only moves the point at which it happens |
| Equal fixed shares | A bank with 200 clients would give each 2,500, and the busiest needs 100,000 |
| Each hop refuses its own heaviest, with no message | A sub-bank does not know what its parent will give it, so its light clients lose with its heavy ones. The refused retry for ever, and nobody gets a 429 |
| A bit on each EXPECT that says its sender is heavy | Tells the root how a bank's business is split |
| Credit that is granted ahead of use | An upload of 100,000 would meet a 429 at each doubling |
| **Advice, sent only to a child that nears its share** | Costs nothing until then, works at any depth, and ends as a 429 at the institution that is the cause |

A share is never less than an equal part of the room. That lets a parent lower its advice without evicting anybody, at the price of a hard bound twice as large.

## What happened

`scenario unmatched`, with three sellers of 199,000 and 200 other trades a second. Single runs on a busy machine.

| Commit | The other trades | Their p99 |
|---|---|---|
| `882d965`: the pace and the advice | All settled | 4,253 ms |
| `1d675cb`: with [flat timers](flat-ledger.md) | All settled | 301 ms |

**A wrong guess.** We took the firing of timers for the whole cost. But the old agenda sorted a span of time when the clock reached it, and that span had 600,000 timers in it.

**A second.** At first no party sent WITHDRAW at expiry, since the root ends the EXPECT anyway. That left a lone party's record waiting behind a stranger's crowd, and two
tests of links noticed the missing message. Now only a ledger with more than 1,000 of its own leaves them to the root.

At `09b152e`, on sixteen cores, all 12,000 other trades of the scenario settled: p50 173 ms, p99 222 ms, worst 281 ms.

## The rules

A funded instruction whose counterparty has not come keeps an EXPECT at every ledger up to a root. Each ledger shares its room for them, so that one institution cannot crowd out the others.

The room is the least of half of `expectsPerChild`, what the parent has advised, and a quarter of the [memory](../docs/operate/memory.md) that accounts and holdings leave below 95%. A child's share is four fifths of what the others leave, and never less than an equal part.
A child that holds half its share is sent an `ALLOWANCE`, which tells it roughly how full its parent is and names no sibling. An institution that has used its allowance answers new instructions with 429.
A child that ignores the advice has its EXPECTs refused at twice its share.

That goes for dated and held ones too. One that was accepted, and finds no room when its date, its release or its funds come, waits for it. Its counterparty may be waiting too, so both sides go by what they share. Every 2 s a round begins at a new hash,
and every other round takes the nearest deadline first. While some wait, each round withdraws up to 1,000 unmatched EXPECTs that were not sent on arrival, and those wait again.

A party's own ledger tells it `expired`. The root then ends the EXPECTs at 20,000 a second, so that a mass expiry holds up no other trade.
`./tidewater scenario unmatched` lets three sellers' 199,000 sales each expire together, and demands a p99 within 1 s for the other trades at their bank.
