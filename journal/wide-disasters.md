# Wider disasters, and comparing each link

## The problem

The simulator lost a few neighbours at a time, cut at most one link, and judged reads only at rest. Testers found half-done trades beyond that. And a rebuild with faulty evidence served, since only a fund compared its totals with its parent's.

## Comparing each link

Totals are an item of level 2, which a neighbour on 0.4.0 cannot read.

| Option | Verdict |
|---|---|
| Send `SPEAKS` on every link | It moves every link at an upgrade, which outdates the backup for going back. Books that went back have also forgotten it, or run an older release than they announced |
| A new frame for the question | 0.4.0 cannot read it |
| **The number of the edition that is asked for gives the level** | Chosen. 0.4.0 uses only 0 and odd numbers, and treats any other as an edition that it has forgotten |

A ledger that differs from its parent used to be frozen, and the runbook's `clear-alarms` ended that. It now stays behind. A child's word must not stop a root, so a child that differs is only suspended.

## What the draws found

A quarter of the runs now lose any set of ledgers. Links are cut before the loss and during the rebuild, moves compete for scarce shares, and fresh reads go on throughout.

| Seeds of `LostBooks` | Failed | New causes |
|---|---|---|
| 1-1400 | 15 | [Shares alone](bugs/late-custodian-moves-shares-alone.md), [booked twice](bugs/late-word-is-booked-twice.md), [a false confirmation](bugs/old-books-confirm-restore.md). Six had a refused move booked, while moves were sent again in any order |
| 1401-2800 | 7 | [An early control](bugs/early-control-strands-legs.md), [a lost ruling](bugs/ruling-misses-depository.md), [a read](bugs/fresh-read-passes-stray-leg.md) |
| 2801-4200 | 4 | [An offer's search](bugs/offer-is-unseen-before-ruling.md), and another read. Two were the simulator's, which demanded rest before it funded an overdraft |
| 4201-5700 | 2 | Another false confirmation, and [a root that ran on](bugs/ran-on-root-drops-transfer.md) |

Each row ran with the fixes for the rows above. A fix shifts what a seed does, and four failures of the first row had drifted before they were traced.

## What the draws leave out

Each is a known issue.

- A refused move is not sent again in the runs that clear the alarms first.
- The moves and cancels of a ledger with no keeper and no bookmarks whose rollback nobody noticed are not judged by their first answers.
