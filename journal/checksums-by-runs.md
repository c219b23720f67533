# Checksums by runs

**Decision: an outbox is checksummed in runs, when its entry ends. Messages are still records.** Applying is about a tenth cheaper. The aim was to halve it at hubs and roots, on bytes and with no allocation. That was [tried next](relaying-bytes.md).

## The problem

A flat prototype applies a trade at all its ledgers in 13 µs, and the product took 56. In a profile, copying and checksumming each message as it entered its outbox was 4 to 6% of applying, far more than 60 bytes can cost.
We think that the wide read of bytes just written waits for every earlier store that has missed the cache. The machine has no counters to confirm that.

## What changed

| Change | Share of applying, before | After |
|---|---|---|
| One checksum for up to 64 messages, at the end of the entry | `Outbox.add`: 6.5%, and 8.6% at the roots | 3.0%, and 2.7% |
| No stream in `Trees` for each command | 1.9% | None |
| The cash root looks for no timer beyond its next watermark | 4.5% at the roots | Under 1.4% |
| One comparison says that memory is not squeezed | 1.1% | Under 0.4% |

They were timed only together, with `experiments/ledger/ApplyCost.java full 1 80000 5` and `experiments/roots/RootApply.java 2500`, which now give each ledger its seal key.
Both builds ran at once, profiled, on 8 cores of a busy machine, in one run. The same old build had taken 64 µs a few minutes before, so only the ratios count. Every digest was the same.

| µs a trade, one replica | Before | After |
|---|---|---|
| Depository | 4.39 | 3.89 |
| Cash root | 5.43 | 4.85 |
| Custodians | 8.06 | 7.33 |
| Banks | 7.79 | 6.78 |
| **Hubs and roots** | **25.7** | **22.9** |
| Institutions | 30.5 | 28.2 |
| KB allocated, by all | 25.3 | 22.7 |
| The cash root alone at 100,000 a second, mean | 5.90 | 4.79 |
| The depository, likewise | 4.46 | 3.88 |

## What it costs

A message is unprotected from when it is written until its entry ends. A run's checksum does not cover where its messages start, so sending checks the two bounds that it uses against the sizes of their types.

## The distance left

Hubs and roots apply 24 inputs a trade, so 22.9 µs is 950 ns each. The prototype takes about 400 ns an input, and 15 µs would be 625.

| Part | Share of applying, all ledgers | At the roots |
|---|---|---|
| Loading ahead, which is waiting for memory | 19% | 17% |
| Postings, of which 4 and 3 are `Tape.append` | 10% | 7% |
| Balances | 5% | 4% |
| Decoding messages, with the secrets' hashes | 4% | 4% |
| Verifying rows, at every new handle | 4% | 4% |
| Seals | About 1% | 6% |

No function has over 4% by itself, but for the loads of rows at the roots. So working on bytes would save decoding and allocation, and would not reach 15 µs without touching less memory too.
`Tape.append` reads back what it has just written, as the outbox did, and is the next thing to try.

A root's loop was not timed on real processes. At 4.8 µs for applying alone, the cash root is not shown to carry 200,000 a second.
