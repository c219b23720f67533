# Timeout squeeze

The fear is that queueing pushes a claim past its deadline after other hops have paid. Here no hop pays before C has
decided, so a late claim refunds both legs. Two questions were left: what that choice is worth, and what overload does instead.
[The manual](../docs/overload.md) has the method and the current figures.

## Against the textbook

We built the textbook ladder as a patch and ran it on the same seeds. It half-does trades between honest parties, and rungs
eleven times as wide only make that rarer, at the price of a minute on every deadline. We had expected it to hold locks much
longer. It does not, because we left it our early refunds, and with narrow rungs it frees a cut-off party sooner than we do.
That is the real price of our design. With only minorities failing the two are alike, though on an earlier version of the
simulator's seeds the narrow ladder half-did one trade in 5,700 even then.

Our first count showed half-done trades under our own protocol too. The count was wrong: the simulator gives some tickets to
two buyers, and it compared the seller with the loser. It now groups parties by hash, and the oracle had passed those seeds.

## Overload

With three times its capacity, the network stayed safe and stopped working: most attempts locked a leg, missed their cut-off
and were tried again. We measured three controls with `scenario squeeze` on four cores of a machine that unrelated work kept at a load
average of 50 to 90, so capacity differs from run to run. The losers are patches in `experiments/overload`, first committed in
`829ca00` and measured there, once each. `experiments/overload/run NAME` repeats them.

| Control | Capacity | Settled under 3x | Attempts lapsed | Most work open | Told after the deadline |
|---|---|---|---|---|---|
| `fixed-window`: 50,000 attempts | 3,944/s | 36% | 73% | 32 s | 70,561 parties |
| `window-only`: adaptive at C | 4,180/s | 33% | 12% | 31 s | 22,991 parties |
| Adaptive, and sellers' ledgers pace (kept) | 4,131/s | 118% | 0 | 8 s | 0 |

A window alone was the wrong guess. It keeps locks out of the links, but every excess trade still costs two instructions and two
EXPECTs at every hop, and C's queue grows until whatever reaches its front is about to expire. The refusal has to come where
the work enters, and only C knows when. One bit on READY tells exactly the ledgers that are selling, and needs no broadcast.
An edge cannot infer it: a seller cannot tell a queue at C from an absent buyer.

## What failed on the way

The first version of the kept design settled 32% of capacity. Three more runs reached 54%, 74% and 102%. Each changed several things, so
these are the causes that we saw or inferred, not separate measurements.

- **The window followed throughput down.** When intake slowed the claims, a window sized from the last second's claims narrowed, which
  slowed them further. It now uses the best recent second.
- **The signal was stuck behind the queue.** A narrowed window sends no READY until it has drained, so ledgers took sales for
  eight seconds. Now every fourth claim lets one through.
- **Refusals went through the log.** A replica now refuses from its own books.
- **A limit of 25,000 locks a child was a cliff.** A bank that reaches it has all its waiting EXPECTs withdrawn, which
  would explain C's queue once dropping by 46,000 in a second. It is now twice the widest window.
- **Watching cost a tenth of the loop.** A status call looks at every open lock, and the scenario asked every replica each second.

`scenario stalled-custodian` then failed, with other trades waiting ten seconds, and reading the code showed a latch. One slow
second narrows the window, attempts into the stall fill it, and with no claims it never widens. Since `8765710` silence widens it, idle
attempts leave after a second while others are prompt, and its floor is 4,096 and not 512. The next run failed too, less badly, for a cause
that we did not find. In a third, run beside `fixed-window` on the same seed, both passed and other trades' waits were alike: p99 466 ms
against 480 ms while the locks were held.

## Margins

The first guesses, 250 ms a hop and 1.5 s a failover, survived measurement. A quiet network would allow less, but nothing would be gained
beyond a later last instruction, and the hop margin is already tight at the onset of an overload.

In one `scenario margins` run, the packed processes lost all their leaders about eight seconds into the overload, and one write
took 17 s. No turn was logged as slow. We did not find the cause, and did not see it in the other runs.
