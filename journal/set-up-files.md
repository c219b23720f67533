# One reader of set-up files

Files of accounts, positions, moves and announcements had a reader of their own, with few of the guards that a file of instructions has. Nine scripts showed wrong bookings from ordinary files. No counterparty checks these rows, so they need the guards more.

## The reader

| Option | Verdict |
|---|---|
| Add each guard to `CsvTable` | A second copy of each rule. `CsvTable` also reads workloads of millions of rows, which need none |
| Make the reader of instructions generic | Its synonyms, anchors and prices are all about trades |
| Take the shared rules out of it, and use them from one small reader | Chosen. `OtherColumns`, `TotalRows`, `StatedTotals`, `Tally` and `RowWitnesses` serve both, and `SetupTable` reads all four kinds of file |

The search for numbers that run on is apart from that for instructions. It needs no knowledge of the columns: it joins cells, reads the row again, and refuses it if that gives something else.

## An opening position is booked once

| Option | Verdict |
|---|---|
| The command refuses an account that holds the asset | Two colleagues can race, and an account that has sold everything passes |
| The ledger treats references of a certain form as shared | It changes what other programs' references mean, and a file's own references escape it |
| A move or an issue says `opening`, and the ledger keeps a note by account and asset | Chosen. It costs one field, two error codes and a note in history for each position |

Positions that 0.6.0 booked have no note. Their own client's rerun finds its reference, and anybody else's is refused while the account holds some of the asset.
