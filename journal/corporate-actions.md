# Paying dividends through a tree that hides its holders

## The problem

The depository knows only its own children, custodians hold no cash, and no ledger may show how it splits an omnibus. Yet each holder at a record time must be paid once, also when any set of ledgers goes back to its backups. [The internals](../docs/internals/corporate-actions.md) say what was built.

The first design had five messages and twelve rules, and covered splits and redemptions too. A randomised model had checked its core. Fresh reads and timing were only argued, and its recovery relied on desks sending their requests again, which [claims](epochs.md) have replaced.

## What was made simpler

| First design | Built | Why the promise still holds |
|---|---|---|
| `PUBLISHED` announces, and `RECORD` gives each child its position | One sealed `NOTICE` with a stage. The position comes with `PROCEEDS` | The latest stage wins, so repeats and any order are harmless. The position is needed only to pay |
| Terms can be amended until an hour before | Withdraw, and announce another id | Terms never change, so no ledger can hold a stale version |
| A rebuild hears testimony of each step, and redoes the steps in order among the settlements | It hears only notices, books the settlements, and pays from the state | A payout is a function of the positions, and a child ignores a repeat |
| The depository takes lost actions from the cash root | From its children, under its own seal | The cash root need know nothing |
| The record waits for attempts in doubt | It does not. A child that may own one is paid later | One lost trade no longer stops a security for everybody |
| Moves wait from the record time until `RECORD`, which refunds internal attempts | Nothing waits. A move goes by the ledger's clock, and an attempt by its cut-off | A saved position is amended by what comes late |
| After a loss, `approvals` asks on which side each move fell | The payout is held until `confirm`, with `correct` for single accounts | A move that is entered anew has a new time, and only a person knows the old one |
| Vouchers are sold at a daily time | A second after they come, [in pieces](blurred-proceeds.md) | The payment time is public already, and holders are paid hours sooner |
| A read syncs up to the depository | To the parent only | What a parent has yet to credit, nobody has been told |
| Funds are credited by a message | By an internal transfer, whose secret the parent derives | Locks, rule 12 and rebuilds need no new case |

## Wrong guesses

The model, `dividend.pml`, was written after the code and not before. Its four whole searches cover 0.3 to 3.2 million states, and each of 13 rules shows a fault when it is removed. It has no amounts and no real time, and takes the rebuild as given. Every fault below was in what it leaves out, and the simulator found them.

- **"A lost sale is an ordinary trade, so the rebuild finds it."** It finds the legs that a neighbour remembers. If the seller and its bank went back together, the cash stayed at the cash root for a desk to claim, and no desk has a paper for a ledger's own sale. A sale's secret now follows from the total sold before it, so rebuilt books can ask for it.
- **Only the last sale can be lost.** A run of them can, so the books walk the chain.
- **A sale has one side at a ledger.** A paying ledger that holds the security sells to itself, under one hash.
- **A hub can always book a lost sale first.** The debit needed the credit of the payout, which waited for that sale to leave suspense. Our first mend believed any child's payment in vouchers, so two liars could make them from nothing (`RebuildLiarsTest`). A bound by what is left to pay still let them gain. Now [the credit waits with its debit](bugs/liars-take-unpaid-vouchers.md).
- **Round lots hide a holding.** They do not, since the rest follows a second later. With no cash of its own in `income`, a root sees the exact proceeds of 40 holders in 40. With 10,000 there it sees none exactly, and is 6% out at the median. We then thought that blurring by default would need somebody to lend that cash. [It does not](blurred-proceeds.md).
- **The usual pause is enough for a trade that a payout funds.** A pass over 40 million accounts takes 203 s, and half of all pauses can be under a minute. The pause now counts from 20 minutes after the cash came, as first designed. With 0 and with 9,000 accounts before the buyer's, it ends in the same millisecond (`DividendPauseTest`).
- **Rule 12 can leave vouchers out on a link that was ever restarted.** A wrong balance then passed for good. It is enough to wait for the parent to repeat each `PROCEEDS`.

These stages give each ledger a backup of another age, and so found an older bug too. When both roots were rebuilt, a repeated `HOLD` could cross the depository's proof of that trade, which it then held for ever (`RebuildLateWordsTest`).

Five bugs are planted in this code, and seeds catch them. Two more were tried and missed, in 24 and 30 seeds: a sale's secret that changes after a loss, and a payout that is not held after one. The oracle takes a lost move as never made, so it cannot see the second. `DividendRebuildTest` has scripts for both.

## What it costs

`TradeBudgetTest`'s counts for a plain trade are unchanged. A payout was timed with `experiments/dividends/Payout.java`, once for each size, on a busy machine. The ledgers are bare: there is no replication, and no posting reaches a disk.

| Accounts | By the ledger's clock | Work | Median entry | Longest entry | The same, less collections | Counted memory |
|---|---|---|---|---|---|---|
| 10,000,000 | 52 s | 13 s | 2.1 ms | 229 ms | 14 ms | 822 to 2,119 MiB |
| 40,000,000 | 203 s | 84 s | 4.0 ms | 336 ms | 17 ms | 3,319 to 8,507 MiB |

The aim was 40 million in 20 minutes, with no entry over 50 ms. Only the default collector's pauses miss it. The memory grows because no account held the currency before.

## What is left

- A counterparty that can get a desk to agree to trades during the pass can still see when that account was paid, as it can for any credit.
- Redemptions and splits need a retiring security, proceeds in shares, and open trades rewritten. The gate, the positions and the notices carry over unchanged.
