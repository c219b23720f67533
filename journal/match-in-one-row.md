# A match in one row

**Decision: a matched payment has no row of its own, waiting locks have exact timers, and seals are made in batches.** On one thread the cash root applies a trade in about 0.72 of the time that `eecf645c9` takes, and the depository in 0.82. With [its other threads](threads-under-one-log.md) those are 0.64 and 0.68. **The aim was half, and it is missed.** No message, posting or rule has changed.

## The problem

Every trade passes both roots' loops. On separate machines the cash root's took 7.3 µs a trade, and 81% of that was applying. A spike of 200,000 a second allows 5.

That run's profile also showed that `race --roots` flatters a root. Its bids never wait for their sellers, and none of its trades is tried twice. On real traffic, the timers of waiting bids took 6% of the cash root's applying, and its set of waiting buyers 8%. Nothing loaded either ahead.

## How it was measured

`medium` was run by name at 80,000 a second on bare ledgers, with seed 7, and the entries of both roots and the largest bank were recorded. Builds then took turns at replaying them in one JVM, under a root's compiler options. The checksums of all that they sent and of their pages of postings were equal in every run.

Seven other jobs filled the machine. One build took from 1.5 to 2.8 µs a trade within two minutes, so only ratios within a run mean anything. Two copies of a build differed by up to 4%, and once by 8%. The depository's replay has no notes.

## The roofline

| On this machine, under that load | |
|---|---|
| A load that waits for the one before, in 4 MB or more | 180 ns |
| The same with many on their way, in 16 MB or more | 10 ns a line |
| The hash of a secret | 100 ns |

Other jobs empty the shared cache in a few milliseconds, and a trade's four messages come tens of milliseconds apart. So each finds its rows in main memory.

| A trade at the cash root | Before | Now | The least |
|---|---|---|---|
| Visits to rows, of two or three lines each | 10 | 7 | 4 |
| Searches and insertions that reach a cold line of an index | 6, one not loaded ahead | 6 | 5 |
| Calls to AES | 4 | About 0.1 | |
| Hashes | One secret, and 135 bytes of pages | The same, on other threads | |

We counted these from the code. The least is about 20 lines and, we estimate, 2,500 instructions: 0.8 µs. We are at two to three times that. A quarter of what is left is loading ahead, and no other function has 4%.

## What each change gained

Each is the time against the build before.

| Change | Cash root | Depository |
|---|---|---|
| Seals, vias and memos are filled in batches. A new row is filled with one checksum, and counters keep their negative in place of a parity bit. Timed together, on `race --roots`' entries | 0.92; 0.92; 0.81 | 0.90; 0.85; 0.85 |
| Waiting locks have a small table and exact timers. Buyers, and an index's next line, are loaded ahead. Timers are taken in 32 at a time | 0.93 | 1.09, which is within the noise or a loss |
| A match is one row, and a lock that is matched at once never has one | 0.91 | 0.96 |
| The depository loads recent credits ahead. They were 7% on separate machines | | Not timed, since the replay has none |

A bank gains nothing from these: 1.00.

**Batches.** A seal is a CBC-MAC, so its four blocks wait for each other, and the JDK's call costs more than all four. Now a message is written with a blank. Up to 128 seals then take each step in one call, which the processor works on side by side. An outbox has its blanks filled before it moves, checks or gives out a byte, and the digest takes them in after each command.
A message must know its length before its via is known. So a via or a seal that comes to zero, which used to be left out, is now sent as 1.

**One row.** A matched payment has its receiver's hash, terms and cut-off. Only its holder and its via differ, and they fit in the word that a parent's seal takes elsewhere. Whoever wants the payment gets a *loose* record, which is in no table, so the rules, listings and snapshots read it as before.

## What lost, or was not built

| Idea | Why not |
|---|---|
| A message's fields read once, into its view | **A wrong guess.** With two smaller changes it gave 1.01, and later 1.00 alone. It allocated 48 bytes more for each message, and was taken out |
| No allocation | Adding 1,200 bytes a trade, which doubles it, cost 3 to 9% |
| The compiler's usual limits on inlining, or wider ones | 2.9 and 4.3 µs against 2.5, side by side on different cores. The noise between cores is as large as the first gap |
| Postings of fixed layout | They are written on another thread now. They would need a second reader for ever |
| One flat table of omnibus holdings | Changing balances is 4% of the cash root's applying, and about 12% of the depository's with its loads. Every listing, sum and snapshot would need a second path. Not built |
| The decision in the match's row too | It would save three visits, and we estimate 5%. Every EXPECT at the cash root would take 64 bytes more. It is the best next step |
| Used attempts as 64 bits | They are 3%, and a rebuild reads them back |

Each of these took a part out altogether, at the cash root with its messages decoded ahead.

| Without | Time |
|---|---|
| Every check of a row, the gate, allowances, counts of cut-offs and timers | 0.90 |
| All sending, with the seals | 0.86 |
| The book and the journal | 0.78 |
