# Cheap history

**Decision: an order has one compact encoding, for the log, open instructions and outcomes, and a posting leaves out what earlier ones say.**
That took 1.4 KB off the 9.9 KB that a trade wrote over all replicas. It saved little processor time, because history's cost is spread thin.

## The problem

A trade was to write 6 KB, and wrote about 10. We counted each tape's growth in `experiments/ledger/run` on `full`, seed 7, at 50,000 trades a second.
The counts are exact, and are for one replica of every ledger.

| Bytes a trade | Log | Outcomes | Postings | History, three replicas |
|---|---|---|---|---|
| `daf203f`, on `medium` | | | | 5,800 |
| With [slots for accounts and assets](flat-book.md#postings) | 2,230 | 377 | 707 | 3,250 |
| With compact orders and outcomes | 2,053 | 224 | 707 | 2,790 |
| With second legs that refer to the first | 2,053 | 224 | 640 | 2,590 |
| With balances that follow, and one byte of the hash in place of two | | 223 | 577 | 2,400 |

An order had fixed-width numbers, named the same account for both legs, and carried a ticket that repeated its terms. An outcome gave its times as distances from one moment, and now gives each from the nearest.

A posting omits its asset and balance only when they follow from its account's last one. So a balance that does not add up is still written, and an audit still finds it.
The recent secrets are state, and add about 4% to snapshots.

**The floor is about 1,200 bytes:** a secret at each of the ten or so ledgers that a trade passes, and a hash in each outcome. Those are random, so nothing compresses them.
The log is now over two thirds of what is written, so the goal of 6 KB cannot be met here.

## What was not built

| Option | Would save, of 2,400 | Why not |
|---|---|---|
| Derive every balance, and not only those that follow at once | About 80 | A statement would need every balance that it passes |
| Accounts and assets by number | About 300 | Account numbers differ between replicas. A table of names would have to be read before any statement, and be in every export |
| An outcome that points to its posting for the hash | 190 | Postings may be lost without stopping a ledger, and outcomes may not |
| An outcome's event and time as distances from the one before | About 30 | A record would depend on where its page begins |
| Part of each secret, at custodians and banks | Up to 450 | A statement gives the whole hash, and it follows only from the whole secret |

The savings are estimates from the fields' sizes.

## Processor time

History was 17.7% of the samples in applying entries before these changes, and 16.4% after them, on a busy machine with one run of each. Other parts changed in between, and so did the collector.
Of that, SHA-256 of pages is 9%, the index of outcomes 18% and the running digest 5%. Most of the rest waits for memory.

| Change | Result | Kept |
|---|---|---|
| Recent proofs as objects, with each one's `Reference` | Postings went from 7% of applying to 12%. Comparing with an old object missed the cache, and under G1 storing a young one is a memory fence | No: they are words and bytes |
| An index whose clusters are in order, so that an absent key stops early | 3.6% of applying before and 4.0% after, which is noise. Its cost is the first miss, and not the walk | Yes: it reads a third as many pages by coincidence, by our reckoning |
| The last client at hand, in place of a map | Not timed alone | Yes |
| Comparing references as bytes when a page is searched | 0.6% less, in alternation on the same entries. A trade that ends as it is instructed does such a search | Yes |
| Writing numbers with no branch, by `Long.expand` | 0.4% more than that, and 1 KB more allocated | No |
| A checksum in place of SHA-256 between pages of outcomes | Not built. It would save 0.4% of applying, and the state hash would cover old outcomes by 32 bits | |
| Keeping a tape's file open | Not built. Opening and closing take 5 µs beside the write's 8, which is under 1 µs a trade | |

The index's largest table is 16 MiB, and was zeroed on the loop in one step. It is now made 256 KiB at a time, while the table before it fills.
