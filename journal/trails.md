# Trails through history

## The problem

A statement read every posting since the last checkpoint, which is 2.3 hours of a busy ledger. A hundred rows took 0.2 s after 300,000 sides and 1.2 s after 3 million. Nothing listed an account's finished instructions at all.

## Options

Only the last was built. The others' figures are estimates.

| Option | Verdict |
|---|---|
| Keys in the [index on disk](index-on-disk.md), for each account and each group above it | Up to five keys a posting, at 0.4 µs and 15 bytes each, kept for 400 days |
| A filter of accounts for each few pages | A record day has 400,000 such filters, and one false hit in a hundred would read 4,000 stretches |
| An index that each replica builds beside the loop | It would cover old history too. But it decodes every posting again on every replica, and needs its own recovery |
| Links from each appearance of an account to its last | Chosen. It takes 8 bytes of memory an account, and a byte or two where its name is spelt out anyway |

Postings are written as they differ from those before, so the journal starts afresh every eight pages. The reader also stopped hashing the secrets and decoding the names of rows that it passes over.
A group has no trail of its own, since that would cost a trade one look-up for each level. Its accounts' trails are walked together.

Opening balances come from whichever end is known. For a recent period they are today's, less what has moved since. For an older one, the reader bisects the checkpoint, which is in order of account.

## Measured

Single runs of `scenario long-day`, with nine replicas on 8 cores of a busy machine and 2,000 writes a second going on. Each is the median of five reads of a hundred rows.

| After | A statement, before | With trails | Finished instructions |
|---|---|---|---|
| 300,000 sides | 216 ms | 101 ms | 32 ms |
| 3 million | 1,168 ms | 68 ms | 26 ms |

A process's first statement took 279 ms. In a profile of `ApplyCost` on `medium`, trails had 16 of 1,072 samples of applying, so they are not free. The bytes that restarting the journal costs were not measured apart.

## What is left

A short old period costs its account's rows between two checkpoints. A very busy account is read twice, once back and once forward. History of 0.3.0 and earlier has no trails.
