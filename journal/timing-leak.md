# The timing leak

**Problem.** At `daf203f` a short sale settled 35 to 139 ms after the purchase that funded it, although the omnibus had plenty. From its own statement a custodian picked out
40 of 40 short desks, and put one balance between 3,450 and 3,766 when it was 3,524. Our privacy tests compared only splits in which every trade was funded, so they could not see it.

The attack is now `scenario timing-leak`. Its control has each desk end its own pause by a hold and a release, so that the ledger needs no switch. With the pause cut out of the code instead, the figure is the same: 0.99 to 1.00.

## The window

A pause is drawn evenly from a window. If the window holds k credits on average, an attacker who knows the rule must tell a Poisson count from the same count plus one, for an advantage of about 0.4 / √k.
A threshold on the last credit gets only 0.37 / k, so measuring that alone would have led us to a window several times too short.

The best advantage of any test, in the worse tree, over ten rounds of seed 1 (twenty in the last row):

| Window | Watching | Tiny credits | One delayed | Counterparty of a busy firm |
|---|---|---|---|---|
| None | 1.00 | 1.00 | 1.00 | 1.00 |
| Eight gaps between any credits | 0.16 | 0.40 | 0.16 | 0.39 |
| Two gaps between credits of a like size | 0.29 | 0.26 | 0.21 | 0.71 |
| Eight such gaps | 0.16 | 0.14 | 0.16 | 0.39 |
| A tenth of the time left beyond 30 s, up to 45 s, and no gaps | 0.24 | 0.22 | 0.28 | 0.23 |
| The longer of the last two | 0.16 | 0.13 | 0.14 | 0.22 |
| **The same with a sixth, up to 60 s** | 0.16 | 0.15 | 0.16 | 0.21 |

The last cell was 0.18 on two other seeds. With a tenth it had reached 0.23 over twenty rounds, too near the limit.

We had hoped that a busy ledger would pay almost nothing. But a counterparty sees only its own credits, so other people's are no cover, and a parent can fake them. Scaling by the account's own traffic
would be cheap, and would publish that traffic. Hence the least window, which costs a busy account with distant deadlines 30 s on average each time it is short.

## The cap

The mean share of the ideal count over ten seeds, on bare ledgers:

| A pause takes at most | `backlog` | `dealer` | `dealer`'s p99 wait |
|---|---|---|---|
| Nothing | 100.00% | 100.09% | 362 ms |
| A third of the time until 1 s before expiry | 98.66% | 99.44% | 3,514 ms |
| A third, until 4 s before | 100.00% | 100.08% | 668 ms |
| **A quarter, until 4 s before** | 100.00% | 100.10% | 572 ms |

`backlog` turns each dealer's cash over twenty times, and pauses make credits rarer, which makes pauses longer. So the cap decides, and what saves the count is a last stretch with no pause at all. It also keeps the promise about trades
instructed ten seconds ahead. The price is at short deadlines: 30 s away, the advantage rose from 0.61 to 0.75. [Liquidity](../docs/integrate/liquidity.md#share-of-the-ideal-count) has what the waits pay.

Ten seconds of `full`, `full-spikes` and `full-ramp` on bare ledgers gave the same count and the same p95 and p99 with and without pauses. Their trades are funded or hopeless, and neither kind pauses.

## Other choices

These were reasoned, not measured.

- **The pause keeps its earmark.** Pausing before the line would hand each credit to whoever drew the shortest pause, or to a newcomer, whatever the priorities.
  A paused sale with no buyer can then hold back an urgent one, so those next in line shorten it.
- **One draw for each instruction.** One for each account would release its trades together, and show that they share it.
- **A party that an attempt finds short joins the line at once.** If it joined when the attempt ended, a parent could keep back `GONE` or `REFUNDED` until just after a credit, and see it go with no pause.
- **Fresh entropy in each instruction.** The trade's secret was to hand, but every hop learns it afterwards and could subtract the pause. Books from the first release have no key, so they
  [take one from their open instructions](bugs/predictable-old-pause.md).
- **Moves pause too.** No outsider sees a move, but a program that sweeps credits to desks makes it follow one that they do see.
- **A paused instruction's `cause` is `network`,** with its own text. A new value would have broken clients that know only the first six.

## What we could not fix

No pause hides that a trade is late, or lets it go before its credit. Only delaying funded trades too would, and they are nearly all trades. [Promises](../docs/start/promises.md#6-privacy) lists what remains.

## Each method of attack, early in 0.2.0

`scenario timing-leak --seed 1`. Each figure is the worse of the two trees, at the best threshold over 20 rounds.

| Attacker | By time since the last credit | Trying every lag | Knowing the rule | Names the funding credit |
|---|---|---|---|---|
| A parent, with no pause | 1.00 | 1.00 | | 100% |
| A parent that watches | 0.04 | 0.06 | 0.16 | 11% |
| The same, where a program sweeps each credit to its desk | 0.07 | 0.07 | 0.17 | 10% |
| One that sends a tiny credit a second | 0.05 | 0.07 | 0.15 | 11% |
| One that keeps back one credit in ten for 30 s | 0.04, or 0.10 since that one | 0.05 | 0.15 | 13% |
| A counterparty of a firm that has a large credit a second | 0.08 | 0.10 | 0.21 | 18% |
| A buyer that times the refund of its bid, to tell short sellers from held ones | 0.02 | 0.02 | | |
| **Known limit:** a parent that stops its link for five minutes at a time | 0.76 | 0.76 | 0.82 | 7% |
| **Known limit:** credits five minutes apart | 0.67 | 0.67 | 0.71 | 83% |
| **Known limit:** deadlines 30 s away | 0.69 | 0.69 | 0.75 | 86% |

## The window in 0.4.0

The pause is drawn evenly from a window. *Time left* runs until 10.75 s before the deadline.

| The window is | |
|---|---|
| Usually | Eight times the recent gap between the ledger's credits in that asset. Credits under a thirty-second of the leg do not count |
| At least | A sixth of the time left beyond 30 s, up to a minute, because a counterparty sees only its own credits |
| At most | A quarter of the time left, and what the policy allows. Down to almost nothing, if instructions with under 30 s left wait for many times its proceeds |

With credits ten seconds apart and ten minutes to go, half of all pauses are under 52 s.
