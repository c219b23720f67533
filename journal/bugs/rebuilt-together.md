# An instruction can expire while its legs are in suspense

## Found by

The simulator's seeds with lost books, while the rebuild was being written.

## How it showed

A root, its custodian and that custodian's client all went back. The root learned from the other root that a trade had settled. The custodian learned that from the root, but not whose it was, and put the leg in suspense. The client's instruction expired.

## Cause

A hub leaves the name of each record's holder with its parent, and the holder knows it too. Both were lost. An institution leaves no name at all, since that would show its parents a split, so losing it together with a fund is enough.
What the old books of either had open is still placed.

## Fix

The instruction still knows its hash, so its ledger [seeks the leg](../rebuilding.md#seeking-a-leg) from its parents, and the instruction cannot end before the answer.

| Seed | What had happened | Now |
|---|---|---|
| `LostBooks` 329, and 338 | The instruction expired before a late child or an operator placed its leg | It waits |
| 260 | Only a fund remembered a transfer, and its institution kept that from the lost root | It passes that up, if the whole route was lost |
| `LostBooks` 622 | A bank answered the lost root without a child, which later showed a settlement | The root knows that somebody is missing, and takes a late word |
| `LostBooks` 106 | An institution dropped a rebuilt fund's postings, which had no seals | It holds them for its operator, as a root does |
| `LostBooks` 1186 | Old disks expired an instruction while their parent was unheard | Nothing ends unsettled until the parent has answered |
| `LostBooks` 2152 | Only a lost custodian's clients had seen a trade settle, and the lost cash root refunded it | The depository passes their word on, and the trade is held |
| `LostBooks` 2309 | A fund sold shares again while their debit was in its institution's suspense | Its locks in that asset are refused until it has echoed that debit |
| `LostBooks` 2476 | The depository asked the cash root to decide a trade that its old books had settled, and booked it twice | It asks only about those with no outcome there |
| `LostBooks` 2717 | Old disks ran on, and used a link's positions again | A child is asked for all since the last that it acknowledged |
| `LostBooks` 162 and 532 | The cash root knew that a trade had settled, but nobody in its tree knew the amount | It waits for the payer to seek its leg |

## What a parent still sees

Open. Both leaks need the institution and the ledgers above it to lose their books together.

| It sees | What would hide it | Why that is not built |
|---|---|---|
| The hash, asset and amount of each instruction from before the loss that is open or is claimed, started or not, while it or an ancestor has a leg that it cannot place | The parent sends down a padded filter of its unplaced hashes, and the child seeks only what hits | An absent child or a held attempt can add a leg at any time, so each hop would have to keep the filter current, and an instruction could end on a stale one. That trades a leak for a half-done trade |
| Which lost settlements a fund remembers, if the root is lost too | The institution keeps its funds' word to itself | That was seed 260: the root refunded a transfer that a fund had booked. No noise can stand in for the institution's own settlements, which it has forgotten |

## Test

`RebuildSearchesTest`. `LostBooks` now draws any set of ledgers. Two cases of `RebuildPrivacyTest` show the leaks, and are expected to fail. Another shows that since [epochs](../epochs.md) a new instruction seeks nothing.
