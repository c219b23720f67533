# What an institution costs

**Decision: load a ledger's fixed objects together before each entry, and take out small repeated work. The aim was a third of the cost, and it was missed by far.**

## Where it goes

`ApplyCost full 1 80000 5`, by name, for both institutions of a trade. The machine was busy: with cores to itself the same run took two thirds as long.

| Part | µs, of 46.8 |
|---|---|
| Loading ahead, and noting what to load | 6.7 |
| Balances and postings | 4.8 |
| Finding the counterparty, the guess's secret and four proofs | 5.0 |
| The archive: the outcome, and looking for the reference and the hash | 3.7 |
| The relay's records, with the messages that they send | 3.3 |
| Decoding commands and messages, and encoding the order again | 3.6 |
| Timers and pings, after each command | 2.2 |
| Vetting, the party's row and its phases | Most of the rest |

No function has 3% by itself. Allocation is as flat: 15 KB, of which no kind of object but byte arrays has over 1.1.
With entries four times as long, a trade took 24.9 µs in place of 29.0. So **an entry costs about 30 µs whatever is in it**: a ledger is some 750 small objects, and each is cold.

## What each change gained

| Change | Before | After | How it was timed |
|---|---|---|---|
| The order keeps its logged bytes. Empty queues and lines run no timers. A place and a rank are words of the row. A reference is decoded once for each step | 45.6 µs | 43.4 µs | Side by side, once |
| `Fixtures`, at 50,000 a second by ticket | 51.6 ns a logged byte | 45.5 | On and off every 120 ms, in one run |
| The same, at 10,000 a second | 83.1 | 71.0 | The same |

Loading the list takes 6 µs an entry, which those figures include. It [was tried before](cheaper-applying.md#what-lost-or-was-not-kept) and dropped because it needs reflection. That is now in one class, outside `ledger`.

## Not built

| Idea | Why not |
|---|---|
| One row for a party and its records | The profile puts it at 3 µs. Venues, lock listings, snapshots and rebuilds all read records, and each would need a second case |
| Vetting on a command's bytes | Decoding is 1.4 µs, and every rule would exist twice or lose its types |
| A narrower row | 48 words pack into about 42, which saves under one line of six |
| Larger inlining limits | Measured: 30.8 µs against 29.0, with 7% less allocated |

We had guessed that handles, messages and orders as objects were the cost. They are about a tenth of it. The prototype is quicker mostly because it does less, in far fewer tables.

## A date whose sides came in unrelated orders

Each ledger started its oldest first, so hardly any party found its counterparty there. The window then grew, since a lone EXPECT makes no queue, and trades settled in waves. Now both sides go by hash.
These are from `LoadModel`, with 40 institutions and ten seconds of work.

| Order | Share of capacity in each of the first eight seconds | Other trades' p99 |
|---|---|---|
| Oldest first | 7, 87, 13, 126, 113, 34, 187, 45% | 1,860 ms |
| By hash | 78, 85, 84, 82, 82, 79, 77, 78% | 525 ms |
| By hash, with twice the aim for lag. Not kept | 66, 92, 88, 93, 93, 94, 90, 90% | 600 ms; with long turns 976, against 640 |
