# Leaving a custodian

A manager changed custodian by hand, with one transfer for each position. The old custodian's statement then showed all 110 holdings of one fund. [The manual](../docs/operate/leave.md) describes the command that replaces that.

## One transfer for each asset

| Option | Verdict |
|---|---|
| One block for each asset | A block has at most 1,000 allocations. Several blocks would show subtotals, and the count to the nearest thousand |
| Blocks where they fit, and a transit account above that | Two ways to do one thing. Under four eyes or after a crash, their pace could tell which was used |
| A new message that hands a child over | Changes the protocol, and no parent on 0.5.0 could take part |
| **Gather by moves, transfer the total, spread by moves** | Chosen. The ledger needs nothing new. The cost is two moves a position, and that no position can be traded on the way |

## Where the split is kept

Gathering destroys the split, and a run may die before it has spread anything.

| Option | Verdict |
|---|---|
| A plan in a file | Lost with its machine, and out of date as soon as a desk moves something |
| Look up each move under a reference that follows from its account and asset | Needs a look-up for every pair of account and asset, and allows one round only |
| **The statement of the old transit account** | Chosen. Each credit has the amount, and its reference has a digest of the account |

The first sketch gave every request a reference that followed from its content. That is wrong for a ledger that remembers refusals for good: one move that a desk had beaten, or that an approver had rejected, could never be made again. It turned out that only one of the three steps needs to act at most once.

- **A second gathering** takes only what the account has gained since, and is recorded like the first.
- **A second transfer** is short, since the transit account cannot pay twice. So these two steps take new random references in each run.
- **A second spreading would be paid from other accounts' shares.** Its reference is the gathering's, with the number of the try. A try follows another only once that is refused for good.

References belong to a client, so a run under another credential could have spread a share again. Both transit accounts are therefore named after both clients.

The funds in transit were first checked by a read of the balance, after the statement. A late copy that landed between the two made the command report a shortfall that was not there, and advise moving money in. Both now come from one statement. `LeavingTest` found that, by ending a run at each step and replaying its writes into the next.

## What else could show the split

`LeavingTest` runs the command against ledgers in which each account costs a millisecond. With 2 accounts and with 2,500, it compares every byte and its time on every link, and each question that a fresh read puts to a parent. Three plausible versions of the command fail its tests.

| Version | What it shows |
|---|---|
| The deadline counts from the start of the run | How long the gathering took, so the number of positions |
| It reads all balances while it waits for the transfers | The same, by the pace of its fresh reads |
| It transfers without a second look after gathering | The position of an account whose move a desk had beaten |

One thing is left. A run that follows a crash spreads what has arrived before it sends the rest. That adds to a gap which the crash has made unknown anyway.

## What it costs

One run moved 100,004 positions in two assets in 33 s, and a second run found nothing to do in 10 s. That was 23 processes on three cores of a busy machine, with both roots, the custodian and the bank on 0.5.0. The command holds all positions and both statements in its heap.

## Dividends

Proceeds follow the account that held the security at the record time. If that is a transit account, they have no owner. The command could share them out, but the two ledgers' clocks and the transfer's cut-off decide where each share was. It keeps an hour clear of record times instead, and reports such cash if a stopped move gets any.

## Closing the child

| Option | Verdict |
|---|---|
| Remove the link and the omnibus | Statements, audits and rebuilds all name them |
| A command that reads the balance, and then suspends | A transfer can land between the two |
| Call any empty suspended child closed | A child that was suspended for misbehaving would stop raising its alert |
| **A suspension that is refused unless the child is empty, and is marked** | Chosen. The gate that a trade passes is unchanged, and no message is new |

An empty omnibus is not enough. An EXPECT with no lock can be about to settle, and a child that left after a record time is still owed vouchers. A refusal raises the suspension's revision, or a late copy would close the child once it was empty.

A parent that is rebuilt from an earlier backup forgets the closing. Only the child could testify to it, and that has gone.
