# Cheaper hubs

**Decision: keep the one `Relay`, its table and the postings' format, and take work out of each step.** Hubs apply a trade in 0.75 and 0.77 of the time that `209e52e2` takes, in two runs of `race` at `b10137a2`. It was 0.85 before the last step below. A prototype had reached 0.63, and that was missed.

## The problem

A hub only passes messages on, but each cost it about 600 ns, and hubs were a seventh of all applying. The prototype was a second relay of one method, with one flat table of holdings and postings of fixed layout. It had no allowances, memory limit or snapshots.

## How it was measured

Every entry of a run of `race` was recorded once. Builds then took turns at replaying only the hubs' entries, in one JVM, which takes 15 s. Two copies of one build differ by 2%, so smaller gains cannot be seen.
Each step below left the running digests and the snapshots as they were. The machine was shared, and the same build took from 11 to 20 µs a trade, so only ratios are given.

## What each change gained

On `medium` at 12,000 a second, each against the step before.

| Change | Hubs | Roots |
|---|---|---|
| A posting finds its holding and its total once, and passes the balance on. It had searched up to eight times | 0.95 | 0.86 to 0.93 |
| A posting is written on its page, and checksummed after the command. A slot has one checksum | 0.99 | 1.00 |
| Memory is measured once in up to 256 records while it is far from full. Small indexes are a quarter full. `Lag` uses no streams. Rows are loaded with no inner loop | 0.89 to 0.92 | 0.87 to 0.91 |
| A message is copied and summed in one pass. The room for EXPECTs is reckoned once an entry. The lookahead finds the holdings' places before it loads them | 0.96 | 0.96 to 1.00 |
| The lookahead lists records by their use, and makes no handles | 0.96 to 0.99 | |
| On `eighth`: `Fixtures` lists a ledger twice in its first 8,000 entries, and not eight times | 0.81 to 1.00 in noisy runs. In the profile, listing fell from 9% to 2% | |

The last row is a cost of the first minutes. A listing goes through reflection that is not compiled yet, and takes milliseconds. A short race therefore shows more of that gain than a long run would.

Keeping an instruction's [code](bugs/first-claim-takes-legs.md#fix) in its row, with fewer checksums of recent references, gave institutions 0.96 in one run.

## What is left

Each row took one part out altogether, so it bounds what any rewrite of that part could gain.

| Without | Time |
|---|---|
| The journal | 0.86 |
| Sealing and chaining its pages alone | 0.98 |
| The rows' checksums | 0.94 |
| The gate and the allowances | 0.96 |
| Vias | 0.96 |
| The counts of cut-offs; the position of each omnibus's last change; all parity bits | 0.98 each |
| Loading the holdings ahead | 1.08 |
| All loading ahead | 1.29 |

Waiting for cold rows, indexes, holdings and outboxes is about a fifth of the time, and `Fixtures` a tenth. Hashing secrets is 5%. The rest is spread over 85 KB of compiled code, with no instruction above 1.3%.

## What lost, or was not built

| Idea | Why not |
|---|---|
| No allocation | **A wrong guess.** One more array for each message doubled the bytes allocated, and cost 1% |
| Postings of fixed layout | They would be about 90 bytes against 65, to hash and to store, and need a second reader for ever. The whole journal is 14%. Not built |
| One flat table of omnibus holdings | Every listing, sum and snapshot reads an account's own table, so each would need a second path. After the first change, the search that it saves is 2%. Not built |
| Filling a new row with one checksum | No gain that could be seen |
| Stretches of 32 or 256 inputs | No gain |
| `Fixtures` lists a hub's children too, or leaves out what only institutions use | No gain that could be seen |

## The best next step

A hub's `Fixtures` has 840 objects, and most belong to parts that only an institution uses. They cannot just be left out, since each command asks ten of those parts for their timers. With one word for the earliest timer, both could go.

A profiler that samples every 200 µs nearly doubled the time here, and charged stalls of the virtual machine to single lines. Use 1 ms, and more rounds.
