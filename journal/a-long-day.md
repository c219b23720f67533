# A long day

## The problem

Copies and backups grew with history, and one page of balances could be 22 MB. [Statements](trails.md) and [the index](index-on-disk.md) have pages of their own.

## Decisions

**A backup in a folder carries only new pages.** Page numbers alone would not do, since a restored ledger uses them again for other contents. So each backup has a sealed token with the head of each tape, and the ledger leaves pages out only where its own chain passes through that head.
Reading the earlier files through at each backup would grow with history again, so only their labels are read. The books themselves are in every file.

**A copy leaves old postings for later,** to the code that already mends pages. Outcomes cannot wait so: any entry may read one, and applying cannot stop for a peer. The price is a time with two copies of old postings, and so an alarm.

**A page of balances has a band of assets.** Refusing a ledger with too many would have been simpler, and would have left it no pages at all. The band is larger than the 12,000 instruments that we aim at, so that few programs meet it.

**An account's first holding gets a table of two rows,** and not four. It takes 91 bytes where it took 139. Restoring a snapshot no longer searches for each account's place: in a prototype of that, 2 million took 4.6 s, against 7.9 s. Both are from `experiments/ledger/LargeBook.java`, once each on a busy machine, and the second figure has both changes in it.

## Measured

Single runs of `scenario long-day`, with nine replicas on 8 cores of a busy machine, before the last of those changes.

| | 100,000 accounts, 300,000 sides | The same, 3 million | 4 million accounts, 600,000 sides |
|---|---|---|---|
| Opened; funded, a second | 63,000; 51,000 | | 119,000; 65,000 |
| Counted memory, MiB | 45 | 68 | 728 |
| A backup straight after another, MB | 14 | 18 | 61 |
| A restart, s | 10.2 | 6.7 | 35 |
| An empty disk serves, s | 5.5 | 8.7 | 27 |

Before copies left postings for later, the empty disk took 4.2 and 9.1 s. So that gains nothing measurable within one day's history, where outcomes are most of it.

## What is left

| Miss | Why, and what to try |
|---|---|
| An empty disk's time grows with a day's outcomes, and with the register for ever | Any entry may read one, and applying cannot wait for a peer. Checking an entry's keys first would let most wait, but notes and timers ask too, and one that was missed would halt the host. The index would still have to come |
| Memory grows until the index's filters have their sixteenth of the limit | It is a cache, and bounded |
| A custodian with 4,000 absent children idles at 1.7 cores over three replicas, and a trade costs it 7 ms | [Since mended](two-visits.md#a-hub-with-4000-absent-children). By reading: `LinkEnds` visits every link on each turn, `LinkEnd` asks a silent one every 300 ms for ever, and every replica redials every host within 10 s. Keep a list of links that have work, and back off from children that have never spoken |
| Funding by moves is under 200,000 a second | A third of it is [the index](forty-million.md#measured) |
| A start syncs and measures every file of history | That is one for each 16 MiB |
| `upgrade` from 0.3.0 or earlier copies history | The old release's own jar replays its log, in a copy of the folder, and writes a whole backup |
| A keeper's new run may need all history again, and a base lists every bundle since the run began | Within a run, a base carries only new pages |

## What each record takes in 0.4.0

`scenario long-day` lets one ledger's history grow, and times its statements, backups, restarts and copies.

| | One replica needs |
|---|---|
| A finished trade instruction | About 110 bytes of disk, of which its hash is 32. Its two keys in the index take 36 more |
| A posting of a trade | About 45 to 55 bytes of disk, of which its secret is 32. A trade makes one at each ledger on each of its four branches, and an institution writes the secret once for both |
| An action, as each instruction is | 4 bytes and its reference, and its actor's name if that is not its client's |
| A move | About 25 bytes and its accounts' names for its event, as much again and a key of 18 bytes for good, and 25 to 60 for each of two postings |
| A refusal that is remembered | About 60 bytes and its reference, for good |

The index takes at most 1 MiB of heap for its newest keys. Its filters, at 2.8 bytes a key, may take a sixteenth of the memory limit, or 64 MiB if there is none.
Those that do not fit are read through the operating system's file cache, which needs 4 bytes a key to hold them. With less than that, new instructions wait for the disk.
Such reads [cost](index-on-disk.md#what-is-left) up to about 20 µs a key, against under 1, so give a busy ledger a memory limit of 90 bytes for each trade that it keeps.

A full disk halts the host with exit status 70, and nothing acknowledged is lost. Give it room and start it again.
Never make room by deleting files from a host's folder: a running process then halts too.
